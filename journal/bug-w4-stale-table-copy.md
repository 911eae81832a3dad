# W4: a stale copy of a table was read as current

Found by an independent tester of the connectors. One worker's copy of a Delta table lacked the last commit. Depending on the snapshot's name, the job ran on the
old version or was refused. A Hadoop Iceberg table did the same.

## Cause

The name's hash selects the worker that lists the files. The others were only asked for that version's metadata file, which a newer copy has too.

## Fix

`TableHolders.checkSameTable` also asks every holder for its newest metadata file, and requires equal copies of each such file on all holders.
Comparing the version numbers was rejected: workers that share a directory see different numbers whenever a writer commits between their answers.
With `--table-version`, only that version must be everywhere.

## Tests

`SharedTableTest.refusesADeltaCopyWithoutTheLastCommit` and `refusesAnIcebergCopyWithoutTheLastCommit`, each with either worker listing the files.

## Cost

One more request, and one listing of the log directory, on each holder if there are several.
