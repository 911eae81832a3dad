# X51: an empty PyIceberg table was refused as corrupt

**Found by** an independent tester of the connectors; a regression from the fix of [W3](bug-w3-truncated-iceberg-manifest.md). After an `overwrite` without rows, `check` exited with 2, and not with a failed `min_rows`.

**Cause.** PyIceberg writes an Avro block without records. Avro's reader stops there, which looked like a file that ends inside a block.

**Fix.** One such block may end a file, if it has at most 32 bytes.

**Rejected.** Reading on after any empty block. Iceberg's own reader stops there too, so it would miss the later records. Without the limit on the size, a record count that was corrupted to 0 would pass.

**Test.** `IcebergTableTest.readsAManifestListThatEndsWithAnEmptyBlock` failed before the fix. The tester's script passes.
