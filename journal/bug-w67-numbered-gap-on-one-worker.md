# W67: a missing numbered file went unnoticed if another worker had its path

**Found by** an independent tester of the inputs.

**How it showed.** Two workers each had their own `part-0000N-of-00003.csv`, and one file was lost. With `--equal-files distinct`, the job completed on 5 of 6 shards.

**Cause.** `FileNameEvidence` counted equal paths once, as is right only for replicas.

**Fix.** With `distinct`, each worker's path counts, as the paths of two directories do.

**Test.** `SnapshotBuilderTest.refusesANumberedSetThatLacksAFileWhosePathAnotherWorkerHas` failed before the fix. The tester's script passes.

**Cost.** None measured: the check reads only names.
