# X100: `--table-version` fails once an Iceberg partition column has been dropped

**Found by** an independent tester of the clients and connectors, with Spark 4.1.1 and Iceberg 1.11.

**How it shows.** A table is partitioned by the date `p`, and then gets `DROP PARTITION FIELD p` and `DROP COLUMN p`. A profile of its first snapshot exits with 2, "cannot read the Parquet footer: Text '18263' could not be parsed",
which blames an intact file. A timestamp does the same. For an integer, `--where 'p = 1'` is refused. Spark's `VERSION AS OF` returns the rows, and so does Keymine through the metadata file from before the drop.

**Cause.** `ScanTranslator.describeFile` and `findPartitionValue` take the type from `task.spec().partitionType()`. That is bound to the current schema, which lacks the column, and not to the scan's.

**Fix.** If the current schema lacks the source column, `findPartitionType` derives the type from the scan's schema. Otherwise it keeps the spec's type, in which Iceberg returns the value after a promotion.

**Test.** `IcebergTableTest.readsASnapshotWhoseDatePartitionColumnWasDroppedSince` was the expected failure.

**Cost.** None.
