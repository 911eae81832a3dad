# W86: a column with a dot in its name was taken for a struct's field

**Found by** an independent tester of the connectors.

**How it showed.** With the struct `a{b}` and a flat column `a.c`, the key `(a)` held although `a` repeated, and `--exclude-columns a` dropped `a.c`. The field `a.b` and a flat `a.b` were exchanged in a file with the other order, which gave a false key.

**Cause.** A schema had only the joined names, as [W35](bug-w35-csv-prefix-as-struct.md) left it. Fields were found by the prefix `a.`, and files were matched after a repeated name had got its suffix.

**Fix.** `TableSchema.dottedPaths` records the path of each column whose name does not split into it, for Parquet, Delta and Iceberg. A struct's name selects by path. `SchemaUnion` marks both columns as unsupported if a path has different names in two files. A witness lists the fields of a struct in `struct_fields` if the prefix would mislead a client.

**The same mistake elsewhere.** The partition directory `a.day=1` counted as a field of `a`. In Delta, the field `b` of a struct `a` got the value of a partition column `a.b`. Both are fixed.

**Rejected.** Refusing a field `a.b` in one file and a flat `a.b` in another, which has one reading. Always giving the suffix to the flat column, which renames the columns of stored snapshots, and is still wrong beside a file that has only the flat one.

**What remains.** A snapshot that release 0.3.0 stored has no paths, and behaves as before until it is created again. The web page of a listing still orders and highlights its columns by the prefix; its rows and values are right.

**Test.** `TableLayoutTest.doesNotTakeADottedParquetColumnForAStructField`, `doesNotTakeADottedPartitionColumnForAStructField`, `refusesADottedColumnWhoseNameDependsOnTheFile` and `DeltaTableTest.doesNotTakeAStructFieldForADottedPartitionColumn` failed before the fix. The tester's two cases pass.

**Cost.** `--columns a` no longer selects the flat Parquet columns `a.b` and `a.c`. A job on a table with such names does not start from the result of a snapshot of release 0.3.0, whose schema differs.
