# W2: a glob omitted a directory that it could not read

Found by independent testers of the connectors and of the inputs. With `shipments/*/*.csv` or `shipments/**/*.csv`, a dangling link to an
unmounted disk, a disconnected FUSE mount or a parent of mode 644 was skipped. The job completed on the other rows, with a false key.

## Cause

`Files.isDirectory`, `Files.exists` and `Files.isRegularFile` return false after any error. `GlobExpander` took that for "not a directory".
`LocalStore` did the same, so a Delta commit that was a dangling link did not exist, and the table was read at the version before it.

## Fix

`FileStatus` reads the attributes for `GlobExpander`, `LocalStore` and `DirectoryDataRoot`. Only `ENOENT` means absent, and not for a link's target, nor
for a name that the directory has just listed. Errors name the path below the data root; they had shown the absolute one. `profile` exits with 2 for them, as
`snapshot create` does.

A first version made `LocalStore.listDirectory` throw for any dangling link. That would refuse every table below a directory with an unrelated `metadata/`
that holds one, since ancestors are searched for Iceberg metadata. The link is listed instead, and opening it fails.

## Tests

`DirectoryDataRootTest.refusesDanglingLinkThatMayBeADirectory` and `refusesEntryWhoseAttributesCannotBeRead`, and
`DeltaTableTest.refusesALogWhoseLastCommitIsUnreadableOrMissing`.

## Cost

A dangling link that a wildcard would have to enter is refused even if it once led to an unrelated file: nothing tells the two apart.
