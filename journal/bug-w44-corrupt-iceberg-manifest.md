# W44: one flipped bit in an Iceberg manifest dropped its data files

Found by an independent tester of the fixes to the connectors; the rest of W3. With a bit set in a block's length, or a lower record count, `profile` read 30 of 60 rows.

## Cause

`ManifestValidation` read a manifest only if its length differed from the list's. Avro takes an overlong block for the end of the file.

## Fix

Every manifest is read. Its last block must be complete, and it must have at least the live entries that the list records. Counting live entries, and not all, also covers an entry whose
status has changed to deleted. Comparing the scan's files with the summary was rejected, because that could not name the manifest.

## Test

`IcebergTableTest.refusesAManifestWithAFlippedBitInItsBlockHeader`.

## Cost

Each manifest is read twice, eight at a time, which on S3 adds requests. This was not timed.
