# X61: a complete numbered set was refused under `--where`

Release 0.5.0 replaced these rules and their tests; see [file-sets](file-sets.md).

**Found by** an independent tester of the inputs.

**How it showed.** With `day=0/part-0-of-2.csv` and `day=1/part-1-of-2.csv`, `--where day=1` reported the first file as missing.

**Cause.** `FileNameEvidence` saw only the filtered paths.

**Fix.** If the selected files lack an index, and no index occurs twice before the filter, the unfiltered files decide.

**Rejected.** Checking only the unfiltered paths. An unfinished set in today's partition would block yesterday's.

**What remains.** Several sets with the same names, each spread over partitions, are still refused under `--where`.

**Test.** `TableLayoutTest.selectsPartOfANumberedSetThatIsSpreadOverPartitions` failed before the fix. The tester's command succeeds.

**Cost.** The plan of an S3 listing also carries the unfiltered paths. Two partitions that have each lost exactly the other's indexes now pass under `--where`, as they do without it.

**Expected failures.** `TableLayoutTest.refusesPartitionsThatHaveEachLostTheIndexOfTheOther` and `selectsPartOfOneOfSeveralEquallyNamedSets`.
