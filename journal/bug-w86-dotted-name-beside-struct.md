# W86: a column with a dot in its name was taken for a struct's field

**Found by** an independent tester of the connectors.

**How it showed.** With the struct `a{b}` and a flat column `a.c`, the key `(a)` held although `a` repeated, and `--exclude-columns a` dropped `a.c`. The field `a.b` and a flat `a.b` were exchanged in a file with the other order, which gave a false key.

**Cause.** A schema had only the joined names, as [W35](bug-w35-csv-prefix-as-struct.md) left it. Fields were found by the prefix `a.`, and files were matched after a repeated name had got its suffix.

**Fix.** `TableSchema.dottedPaths` records the path of each column whose name does not split into it, for Parquet, Delta and Iceberg. A struct's name selects by path. `SchemaUnion` marks both columns as unsupported if a path has different names in two files. A witness lists the fields of a struct in `struct_fields` if the prefix would mislead a client.

**The same mistake elsewhere.** The partition directory `a.day=1` counted as a field of `a`. In Delta, the field `b` of a struct `a` got the value of a partition column `a.b`. Both are fixed.

**Rejected.** Refusing a field `a.b` in one file and a flat `a.b` in another, which has one reading. Always giving the suffix to the flat column, which renames the columns of stored snapshots, and is still wrong beside a file that has only the flat one.

**Test.** `TableLayoutTest.doesNotTakeADottedParquetColumnForAStructField`, `doesNotTakeADottedPartitionColumnForAStructField`, `refusesADottedColumnWhoseNameDependsOnTheFile` and `DeltaTableTest.doesNotTakeAStructFieldForADottedPartitionColumn` failed before the fix. The tester's two cases pass.

**Cost.** `--columns a` no longer selects the flat Parquet columns `a.b` and `a.c`. A job on a table with such names does not start from the result of a snapshot of release 0.3.0, whose schema differs.

## Snapshots of release 0.3.0, and the page

**How it showed.** Such a snapshot has no paths, so the key `(a)` still held falsely. The page of a listing ordered and highlighted its columns by the prefix.

**Fix.** If a job names a struct of such a snapshot, `LegacyStructs` compares the selected columns with the field paths of the largest shard, and refuses the job if one is no field there.
A listing stores `struct_fields` in its header, as part of the unreleased format 3, and the page uses them.

**Rejected.** Selecting the right columns instead: the coordinator has already selected them from the stored schema, for reuse and partial results. Refusing every struct name of such a snapshot: nearly all are right.

**Test.** `StoredSchemaTest.refusesAStructNameThatWouldSelectAFlatColumn` and `WebRulesTest.doesNotListAFlatDottedColumnAmongTheFieldsOfAStruct` failed before the fix.
The first replaces an expected failure that asked the stored schema alone, which lacks the information. After a real upgrade from 0.3.0, the tester's Parquet and Delta cases are refused.

**Cost.** A job that names a struct of such a snapshot reads the start of its largest shard, and waits for it as in X33. It is also refused if the largest plain file lacks one of the fields.

**What remains.** A flat Iceberg column `a.c` that the largest file of such a snapshot lacks still counts as a field, unless the table has a name mapping.
`StoredSchemaTest.refusesAStructNameThatWouldSelectAFlatIcebergColumnThatTheLargestFileLacks` is an expected failure; its control, with a column that the file has, passes.

**Replaced in 0.5.0.** Every struct name is now refused on such a snapshot, without reading a file. The comparison with the largest shard could not decide a column that this shard lacks, and these snapshots are two releases old.
