# W52: uncommitted files of a Spark streaming query count as shards

**Found by** following a lead of an independent tester of the inputs, during the work on [K3](bug-k3-missing-shard-file.md).

**Cause.** A streaming query leaves the files of failed batches in its directory. Only `_spark_metadata` tells them from the others, and nothing read it, so their rows counted twice.

**Fix.** `StreamingSink` refuses a file that this log does not list.

**Test.** `SnapshotBuilderTest.refusesAFileThatAStreamingSinkHasNotCommitted`. The test writes the log itself; no log of Spark, and no sink in S3, was tried.
