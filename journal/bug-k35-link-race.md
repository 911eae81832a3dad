# K35: a link that changed between the check and the open led outside the data root

A documented limit, from the review of the manual. Someone who could write to a data root could replace a checked file, or a directory above it, with a link.

## Cause

The real path was checked, and later opened by name, several times for one shard.

## Fix

`PinnedFiles` opens the checked path with `O_PATH`, reads from `/proc/self/fd` which file that is, and refuses any other. The reader then opens the file through that descriptor. Every open of a shard goes through `DataFile.openLocalPath`.
`profile` has no data root to confine it, and opens by name.

`SecureDirectoryStream` needs no native call, but cannot open an `AsynchronousFileChannel` or a `ZipFile`, and needs the right to list every directory on the way.

Listings and `stat` still go by name. Winning that race can show names and sizes from outside the data root, but no content.

## Test

`DirectoryDataRootTest.refusesALinkThatReplacesAPathBetweenTheCheckAndTheOpen`.

## Cost

Three more system calls for each open. A worker needs `/proc`.
