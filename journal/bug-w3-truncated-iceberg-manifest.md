# W3: a truncated Iceberg manifest or manifest list dropped files

Found by an independent tester of the connectors. A copy whose manifest lacked its last bytes gave a complete job on a subset; with the manifest list
cut, on no rows. A cut manifest of delete files brought deleted rows back.

## Cause

Avro's reader takes the end of a file for the end of its records, even inside a block. Nothing compared the lengths and counts that Iceberg records.

## Fix

`ManifestValidation` runs before the scan is planned.

| File | Check |
|---|---|
| Manifest list | Its last block is complete. Its manifests have at least the summary's `total-data-files` and `total-delete-files`, since a cut between blocks leaves valid Avro. |
| Manifest | It has the length in the list, or else complete blocks and the recorded number of entries. |

A manifest of another length with all its entries is accepted, because a copy whose paths were rewritten has such manifests. More files than the summary
states are accepted, because no truncation causes that. A version hint is no longer followed if a later metadata file lies beyond a missing one.

A list that is cut exactly between blocks, in a snapshot without totals, equals a valid shorter list, and cannot be noticed.

## Tests

`LakeTableTest.neverOmitsTheFilesOfATruncatedManifestOrManifestList` cuts every Avro file of three tables at three lengths. See also
`refusesAVersionHintIfALaterMetadataFileFollowsAGap`. Tables of formats 1 and 2 that pyiceberg had appended to, deleted from, upserted and overwritten were
still read with pyiceberg's row counts.

## Cost

The manifest list is read twice, and each manifest's size is looked up once more. A table whose writer overstates the totals is refused.
