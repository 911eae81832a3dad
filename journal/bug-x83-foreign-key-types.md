# X83: PostgreSQL rejects an exported foreign key between some types

**Found by** an independent tester of the exports.

**Symptom.** For a Parquet double, decimal or text column that references an integer, the `sql` export of `foreign-keys` fails with "foreign key constraint cannot be implemented".
pandas writes a nullable integer as a double. The counts are right.

**Cause.** Keymine compares all numbers with each other and with text. PostgreSQL needs an implicit cast to the referenced type. The export is made from the report, which has no types.

**Failed attempt.** A version stored the Parquet types in the report, and made such a reference a comment; the tester's script passed. It was not kept: if pandas only exported a nullable integer column,
the database has integers, and a constraint that runs today would be lost. The files do not tell the database's types.

**Rejected.** A `DO` block that catches `datatype_mismatch`, which would change every statement of every export.

**Test.** `ExportSchemaTest.omitsAForeignKeyFromADoubleToAnInteger` is expected to fail.
