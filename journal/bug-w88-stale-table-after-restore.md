# W88: after a restore, a Delta or Iceberg snapshot read a stale copy

**Found by** an independent tester of the operator's tools.

**Symptom.** A worker that was added after the backup had one more commit of a Delta table. After the restore, and before that worker had started, a snapshot had 1,000 of 1,500 rows, and its job reported a false key.
A cluster without a declared size accepted the table too.

**Cause.** `SharedTable` had its own test of the cluster's size. It trusted a restored size, despite [W38](bug-w38-restored-cluster-size.md), and accepted an undeclared one.
The verification of plain files for a repeated `--request-id` had no such test, so it could miss the files of an unregistered worker.

**Fix.** `TableCoverage.checkClusterSize` is the only test, for creation and verification. Its input is `ClusterState.getConfirmedWorkerCount`.

**Tests.** `SharedTableTest.needsTheDeclaredSizeToEqualTheWorkerCount`, `BackupTest.createsAndVerifiesNoSnapshotUntilTheSizeIsConfirmed`.

**Cost.** A table in a directory, and a repeated create, need a declared size that equals the number of registered workers, or `--expect-shards`. Tables in S3 or in a catalog are unaffected.
