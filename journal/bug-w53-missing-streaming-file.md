# W53: a missing file of a Spark streaming sink went unnoticed

Seen by an independent tester of the fixes to the connectors; the rest of K3. `_spark_metadata` listed a file that did not exist, and the snapshot had a subset of the rows.

## Cause

`StreamingSink` compared the files with the log, but not the log with the files.

## Fix

The log's other files are looked up, relative to the directory that a selected file shows the sink to have had. If none of them exists, in the whole sink or in one selected partition,
the first is reported as missing. If one exists, the user's pattern selects a subset, and the search ends there, which also bounds the requests to S3.

## Test

`SnapshotBuilderTest.refusesAFileThatAStreamingSinkHasNotCommitted`, with a log that the test writes. No sink of Spark itself, and none in S3, was tried.

## Cost

A sink whose old files were deleted by hand needs a manifest. A missing file still goes unnoticed beside another that the pattern omits, such as one that a running query has just committed.
