# X82: the exports named the table of `dbo.customers.csv` `dbo`

**Found by** an independent tester of the exports.

**Symptom.** `profile dbo.customers.csv --format sql` printed `ALTER TABLE "dbo"`, as it did for every other table of that schema.

**Cause.** `OutputOptions.deriveTableName` ended the name at its first dot.

**Fix.** The name ends at the extension, at a wildcard, or at a part that is a format, codec, date, version, shard number or common suffix such as `final`.
The remaining parts are a qualified name, so the statement has `"dbo"."customers"`, and dbt the model `customers`. The names of snapshots are unchanged.

**Rejected.** Removing only the extensions, which renames `orders.2027-01-08.csv`. Recognizing only `dbo` and `public`, which leaves `sales.orders.csv` as the table `sales`.

**Test.** `ExportSchemaTest` has 20 paths whose names must not change, and the qualified ones.

**Cost.** A file name does not say which word is the table. `orders.europe.csv` is now `europe` in the schema `orders`, also in the report and the `--key` of `foreign-keys`,
and `dbo.data.csv` is still `dbo`. `--table` and `NAME=` replace both.
