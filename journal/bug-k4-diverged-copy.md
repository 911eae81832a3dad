# K4: a diverged copy counted as a shard

Release 0.5.0 replaced these rules and their tests; see [file-sets](file-sets.md).

A documented limit, which an independent tester of the inputs showed under default settings: `sed -i.bak` corrected a shard, the backup counted as another, and the key was lost.
**Fixed where the name shows the copy; otherwise no fix is possible.**

## Fix

`FileNameEvidence` refuses a path that is another's with a suffix (`.bak`, `~`, `.gz`), or with a word such as `copy` or `old` before its extension. `--expect-shards` alone does not
override that, because the copy could offset a missing shard. A suffix that is only a number or a date is accepted, since log rotation gives such files rows of their own.

## What no evidence decides

`a.csv` has the rows 1 and 2, and `b.csv` has row 1 and another row 2. Either `b.csv` is a corrected copy, and must be refused, or a load has written row 1 twice, and the job must report that the key is violated.
Finding the second case is the product's purpose, so a threshold on shared rows was rejected: it would refuse exactly the tables with the most duplicates. A manifest supplies the missing fact.

## Tests

`SnapshotBuilderTest.refusesAFileThatIsNamedAsACopyOfAnother` and `acceptsSimilarNamesOfDistinctFiles`. `refusesADivergedReplicaWithAnUnrelatedName` is an expected failure.

## Cost

Distinct shards with such names, like `orders.csv` and `orders_old.csv`, must be named or confirmed with options.
