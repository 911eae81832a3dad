# X45: the advice for a copy of an Iceberg data file could not be followed

**Found by** an independent tester of the connectors; from the fix of [K13](bug-k13-table-files-read-as-plain.md).

**How it showed.** The refusal of a table's data file advises to copy it. A copy in `data/` was refused again, with the claim that the parent directory is an Iceberg table.

**The refusal is kept.** A table with its metadata elsewhere has exactly this layout: `X/data/NAME.parquet`, written by Iceberg, and nothing else. Its files can have deleted rows, and the copy has none.
So the tester's script, which expects a result, still fails.

**Fix.** The message names the file, says that it only appears to lie in a table, and advises a directory with another name.

**Test.** `IcebergTableTest.refusesItsDataFilesAsPlainFiles` requires that advice.
