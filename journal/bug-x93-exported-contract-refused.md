# X93: `check` refused the contract that `foreign-keys` had exported

**Found by** an independent tester of the rules. A CSV column with one `17a` referenced an integer column, and the check of the exported contract ended with status 2.

**Cause.** The search counts text that it cannot read as an orphan. A check does so only under the type `text`, since `1,000` may be a number, and the export did not declare that type.

**Fix.** The report's `column_types` has `text` for each undeclared column of an inclusion that has such text, on either side and in tuples. The first shuffle has already counted it.

**Rejected.** Declaring every text column that meets a typed one: a later load with `1,000` in a clean column would then have silent orphans instead of a refusal.

**Tests.** `ExportSchemaTest.exportsAForeignKeyContractThatItsOwnTablesPass` and `exportsAContractThatAcceptsUnreadableTextInAReferencedTuple`.

**Cost.** None. A report of an earlier release lacks the declaration.

**Left.** A check refuses a column that mixes times with and without a zone even under `text`, and names the type that reads both.
