# K3: a missing shard file went unnoticed

Release 0.5.0 replaced these rules and their tests; see [file-sets](file-sets.md).

A documented limit, which an independent tester of the inputs showed under default settings: `part-00002-of-00006.csv` was missing, and the job reported a false key on
the other five files. **Fixed where the names state the count; otherwise no fix is possible.**

## Fix

`FileNameEvidence` groups names of the form `N-of-M` by their other text, over all workers and directories. Each index must occur equally often, so a set may be
spread over disks, and each day's directory may have its own set. A missing name is refused only if the user's pattern would have matched it. The check runs for
`snapshot create` without `--expect-shards`, for S3 listings and for `profile`.

The same search found a related wrong answer. A Spark streaming query leaves the files of failed batches in its directory, and only `_spark_metadata` tells them from the others.
`StreamingSink` now refuses a file that this log does not list.

## What no evidence decides

| Directory | One history | Another |
|---|---|---|
| `a.csv` | `b.csv` was lost: refuse | The table has one file: read it |
| `part-0`, `part-1`, `part-3` | `part-2` was lost | Spark wrote no file for an empty task, or retention deleted it |
| The same, after a snapshot that had `part-2` | It was lost | It was deleted on purpose, as the nightly job allows |

Each pair has the same bytes and needs different answers, so neither a gap in the numbers nor the previous snapshot is used. `--expect-shards` or a manifest supplies the missing fact.

## Tests

`SnapshotBuilderTest.refusesANumberedSetThatLacksAFile`, `acceptsCompleteNumberedSetsAndSubsetsThatAPatternSelects` and `refusesAFileThatAStreamingSinkHasNotCommitted`.
`refusesADirectoryThatHasLostAFileWithoutACountInItsName` is an expected failure.

## Cost

To profile a directory with a deliberate sample of a numbered set, the user must name the files. Each directory above a file is searched for `_spark_metadata`.
