# X85: an exported key on nanosecond timestamps fails in PostgreSQL

**Found by** an independent tester of the exports.

**Symptom.** For 500 Parquet timestamps that are 1 ns apart, `sql` has a `PRIMARY KEY`. PostgreSQL rounds them to microseconds, and fails with "could not create unique index". The key holds in the file.

**Cause.** The export does not know whether a key also holds on rounded values.

**Open.** That needs a second check of the key, and a place for its outcome in the result file, which records no types. No fix was attempted.

**Rejected.** Omitting every key with a nanosecond column. That is a usual unit of pandas even for whole seconds, so constraints that run would be lost.

**Test.** `ExportSchemaTest.omitsAKeyWhoseValuesDifferOnlyInNanoseconds` is expected to fail.
