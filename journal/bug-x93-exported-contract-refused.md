# X93: `check` refused the contract that `foreign-keys` had exported

**Found by** an independent tester of the rules. A CSV column with one `17a` referenced an integer column, and the check of the exported contract ended with status 2.

**Cause.** The search counts text that it cannot read as an orphan. A check does so only under the type `text`, since `1,000` may be a number, and the export did not declare that type.

**Fix.** The report's `column_types` has `text` for each undeclared column of an inclusion that has such text, on either side and in tuples. The first shuffle has already counted it.

**Rejected.** Declaring every text column that meets a typed one: a later load with `1,000` in a clean column would then have silent orphans instead of a refusal.

**Tests.** `ExportSchemaTest.exportsAForeignKeyContractThatItsOwnTablesPass` and `exportsAContractThatAcceptsUnreadableTextInAReferencedTuple`.

**Cost.** None. A report of an earlier release lacks the declaration.

**Left.** A check refuses a column that mixes times with and without a zone even under `text`, and names the type that reads both.

## A database's special values

**Found by** an independent tester of the database fixes. `check` refused the contract that `foreign-keys` had exported for a `date` column with `infinity`.

**Cause.** Only the search kept special values. A check parsed each value in the type that the snapshot declares.

**Fix.** Joins and checks compare `infinity`, NaN and MySQL's invalid dates as the search does.

**Rejected.** Keeping every value that the type cannot parse. A year of five digits is such text beside `infinity`, and a number in a column without it, so equal dates would be silent orphans. A check still refuses that column.

**Test.** `PostgresEqualityTest.exportsAForeignKeyContractThatAcceptsASpecialValue`.

**Cost.** A regular expression for each special value.
