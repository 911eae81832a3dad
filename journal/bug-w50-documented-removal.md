# W50: the documented removal did not fit every table

**Found by** an independent tester of the fixes to rules, from the manual's text.

**How it showed.** The one documented anti-join matches no row if `_shard` is `WORKER:PATH`. On a Delta or Iceberg table it reads the data files, and so returns deleted rows and older versions.

**Cause.** The query was written for plain Parquet files. The listing itself was right.

**Fix.** The manual gives each form of `_shard`, a query for CSV, and one for Delta and Iceberg that takes the rows from the table's own reader and replaces each violating group by its kept rows.
A positional query through DuckDB's `delta` and `iceberg` extensions was not documented, because it could not be run.

**Check.** The queries were extracted from the manual and run in DuckDB 1.5.1: on CSV, Parquet, two workers with one path, divided S3 objects, and Delta and Iceberg tables with deletes, whose rows Spark or delta-rs had read.
Exactly the listed rows went, and the key then held. No suite repeats this run.
