# K12: a stale Iceberg version hint was trusted

Release 0.5.0 replaced these rules and their tests; see [file-sets](file-sets.md).

A documented limit, from the review of the manual. A Hadoop table is registered in a catalog and gets a `write.metadata.path`. Its directory keeps the hint, and was read at the old version.
**Fixed if that path is directly in the table's directory; otherwise open.**

## Fix

Before it follows a hint, `MetadataFiles` looks into the directories beside `metadata/`. A later metadata file with the table's UUID is refused, by name.

## What no evidence decides

With a path outside the table, a commit that deletes whole files changes no byte under the table's directory. That directory then equals the one of a Hadoop table without the commit, whose rows must be read.
An append leaves data files that the hinted version lacks, but so does every running or failed write to a Hadoop table, so those are not taken as evidence.

## Tests

`IcebergTableTest.refusesAVersionHintAfterACatalogCommitsToAnotherSubdirectory`. `refusesAVersionHintAfterACatalogCommitsOutsideTheTable` is an expected failure. The way around is the `iceberg://` name.

## Cost

One listing of the table's directory, and one of each unusual directory in it.
