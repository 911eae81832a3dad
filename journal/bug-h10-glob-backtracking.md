# H10: a short glob stopped every worker

Found by an independent tester of the clients. A path with `*?` twenty times and then `#` kept a carrier thread busy without end. 64 such requests
stopped the heartbeats of all workers.

## Cause

The JDK translates a glob to a regular expression, which backtracks exponentially and ignores interrupts. S3 listings used the same matcher.

## Fix

`NameGlob` tracks the set of positions in the name that the glob so far can reach, so a match costs the product of the two lengths. It checks for an
interrupt and yields once for each name. The JDK still checks the syntax, so errors are unchanged. A limit on wildcards was rejected: ten stars against a name of 255
characters are already too slow.

## Tests

`DirectoryDataRootTest.matchesGlobWithoutBacktracking` timed out after 60 s before the fix. `NameGlobTest` compares random globs and names with the JDK's matcher.

## Cost

None measured. A segment with a wildcard lists its directory twice, since a file may have that literal name.
