# X72: an Iceberg table with a `fixed[N]` partition was refused or misread

**Found by** an independent tester of the connectors, as a lead. An independent tester of the clients found the wrong answer.

**How it showed.** PyIceberg's table failed with "Length is negative". A table of Iceberg's Java library failed with "the Avro file is truncated or corrupt".
With the `fixed[2]` values `00fd` and `00ff`, PyIceberg's table gave a wrong answer: both were read as empty bytes, so `profile` reported the column as constant, lost its key and exited with 0.

**Cause.** Version 1.12.0 of that library writes a length before such a value in a manifest, and always expects one. Avro has none. So the library misread PyIceberg's manifests, and `ManifestValidation`, which uses Avro's reader, misread the library's.

**Fix.** `FixedValues` detects the encoding of each manifest with such a partition field, by reading it with lengths. Validation uses that encoding, and the library gets a converted copy of a standard manifest.

**Failed attempt.** Overriding `GenericDatumReader.readFixed`: its resolving decoder refuses to read a length there.

**Test.** `IcebergTableTest.readsAFixedPartition` covers both encodings, and values that start like a length. Its two cases with lengths failed before the fix. A table that PyIceberg wrote failed before, and lists the right values now.
The second tester's script passes, for `00fd` and `00ff` as for `DE` and `NO`.

**Cost.** Such a manifest is decoded once or twice more, and its compressed copy stays in memory while the table is planned; not timed.
