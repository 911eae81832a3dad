# X82: the exports name the table of `dbo.customers.csv` `dbo`

**Found by** an independent tester of the exports.

**Symptom.** `profile dbo.customers.csv --format sql` printed `ALTER TABLE "dbo"`, as it did for every other table of that schema.

**Cause.** `OutputOptions.deriveTableName` ends the name at its first dot.

**Failed attempt.** Commit e76cc571 ended the name only at an extension, a date, a version or a listed word such as `final`, and took the rest for a qualified name. The tester's case passed.
But `orders.europe.csv` became the table `europe` of the schema `orders`, which broke exports and `--key` options that work with release 0.3.0. A file name does not say which word is the table, so it was reverted.

**Rejected.** Removing only the extensions, which renames `orders.2027-01-08.csv`. Recognizing only `dbo` and `public`, which leaves `sales.orders.csv` as the table `sales`.

**Fix.** Since the name does not say it, an export of such a file is refused, and names `--table`. Words that start with a digit and known extensions are no candidates, so
`orders.2027-01-08.csv.gz` is still `orders`. The list of extensions can only cause a refusal. Formats without a table name are not refused.

**Cost.** `orders.europe.csv --format sql` worked, and now needs `--table`.

**Test.** `ExportSchemaTest.refusesAnExportWithAnAmbiguousTableName`.
