# W33: a struct with the null type in one Parquet file hides its fields

**Found by** an independent tester of the connectors. pandas writes the null type for a column that is all None.

**How it showed.** With `--union-by-name`, the broken rule `id -> address` passed.

**Cause.** The union had both `address`, always NULL, and `address.city`. A name that is a column was never expanded to fields.

**Fix.** A column of the null type that only some files have, beside fields of that name, is a placeholder. Jobs never select it, and its name stands for the fields.

**The same mistake elsewhere.** A column that is text in one file and a struct in another hid the fields in the same way. It is now a column whose types cannot be compared.

**Rejected.** Removing the placeholder from the schema. The readers require every column of a file to be in the schema, and stored snapshots have it.

**Tests.** `TableLayoutTest.comparesTheFieldsOfAStructThatOneFileStoresWithTheNullType` and `refusesAColumnThatIsAStructInOnlySomeFiles`.
