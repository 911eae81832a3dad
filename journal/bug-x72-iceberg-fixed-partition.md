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

## The first detection accepted a shifted read

**Found by** an independent tester of the fix.

**How it showed.** If PyIceberg's `fixed[N]` values started with the byte 2N, a following partition value 0 was read as NULL, and `profile` reported a false key. With the fixed field last, an intact table was refused.

**Cause.** A read with lengths that ended without an error counted as proof, but some manifests are valid Avro in both encodings.

**Fix.** `FixedValues` decodes the file in both, and accepts one only if the other fails, or contradicts the row counts, bounds or NULL flags in the manifest list. Otherwise it refuses the manifest, unless both give the same entries, as with NULLs alone, or all entries are deleted.

**Rejected.** Refusing whenever both decode: that includes the Java library's manifest for the value `61ff`.

**Test.** `IcebergTableTest.refusesAnAmbiguousFixedEncoding` and two cases of `selectsTheFixedEncodingThatMatchesTheManifestList` failed before.

**Cost.** One more decoding of such a manifest, whose entries are in memory during the detection; not timed.
