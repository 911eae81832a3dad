# X76: a Parquet listing widened an integer partition column of a Delta table

**Found by** an independent tester of the clients.

**Symptom.** An `int32` partition column was listed as `int64`. The values were right.

**Cause.** The width came only from the data files, which lack partition columns.

**Fix.** `StoredField` records the width that the Delta schema declares, and the listing uses at least that. This also applies to a column that was added or widened after a file was written.
Iceberg's widths still come from its data files, which normally store partition columns.

**Test.** `LakeListingTest.listsAPartitionColumnWithItsDeclaredIntegerWidth`.

**Cost.** A new component of the stored schema, which is 0 in earlier snapshots: their listings keep the old types. It is no part of any digest, but the coordinator compares whole schemas, so the
first new snapshot of a Delta table with an integer column reuses neither the encoded shards nor the results of a snapshot of release 0.3.0.
