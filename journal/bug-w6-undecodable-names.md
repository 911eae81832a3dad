# W6: a file whose name is not UTF-8 was omitted

Found by an independent tester of the connectors. A partition directory `city=Jyv\xe4skyl\xe4` (Latin-1) was left out, and the job reported a false key.

## Cause

`GlobExpander` turned each entry into a `String`, in which the bytes became U+FFFD. The path built from that string did not exist, and was dropped.

## Fix

Entries stay `Path` objects, which keep their bytes. A matching file whose path does not survive the conversion to a string is refused by name. Other
such files are ignored like any file that does not match. Reading the file instead was rejected: shard ids, manifests and the API carry paths as JSON
strings, and the partition value would have no known character set.

## Tests

`DirectoryDataRootTest.refusesDirectoryWhoseNameIsNotUtf8` and `refusesFileWhoseNameIsNotUtf8OnlyIfItMatches`.

## Cost

The user must rename such files.
