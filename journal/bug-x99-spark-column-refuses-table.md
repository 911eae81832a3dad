# X99: a variant or vector column of Spark refuses its whole table

**Found by** an independent tester of the clients and connectors, with Spark 4.1.1 and Delta 4.1.0. `--exclude-columns` helps in neither case.

| Column | How it shows | Control | Cause |
|---|---|---|---|
| A variant, as from `CREATE TABLE t USING delta AS SELECT id, parse_json('1') v` with default settings; in plain Parquet if shredding is off | Status 2, "cannot read the Parquet footer: Variant group 'v' expected child 'metadata', found: value" | The file without the `VARIANT` annotation, and a shredded one, are read | Spark writes an unshredded variant as `value`, `metadata`. `FileSchema.fromSchemaElements` of the Parquet library, which `ParquetFooter.FieldCollector` calls, requires the other order |
| A Spark ML vector in a Delta table, as from `array_to_vector` | Status 2, "Could not parse the following JSON as a valid Delta data type: {"type":"udt",..." | The column with its `sqlType` as its type, and the plain Parquet file, are read | Spark writes `udt` although the protocol lacks it, and Delta Kernel does not parse it. `LogActions` rewrote only `void` |

**Fix.** `ParquetFooter` gives the library a schema without the `VARIANT` annotation, and takes it from the elements itself; a variant's fields are never read. `LogActions` replaces a `udt` with its `sqlType`, so a vector is the struct that its files store.

**Tests.** `ParquetFooterTest.describesAFileWithAnAnnotatedVariantOfSpark` was the expected failure. Spark wrote its file, `footers/spark-variant.parquet`, from five generated rows.
`DeltaTableTest.readsAUserDefinedTypeAsItsSqlType` has a hand-written log; no vector that Spark wrote was read after the fix.

**Cost.** None.
