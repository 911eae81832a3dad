# W146: a running job that has not yet written a shard's name is ignored

**Found by** an independent tester of the clients and connectors.

**Symptom.** `profile 't/*/part-r-00000'` reported false keys with status 0, while a job in `t/asia` had an empty `_temporary`, as Hadoop's jobs have during their whole map phase.

**Cause.** The fix of [X107](bug-x107-needless-refusals-of-file-sets.md) ignored a `_temporary` if the pattern fixes the files' name and the job has no file of that name. That took absence for evidence.

**Fix.** The exception is removed. Requiring some other file in `_temporary` would not suffice: `part-r-00001` can be written before `part-r-00000`, and `data.csv.tmp` before `data.csv`.

**Cost.** `'t/*/orders.csv'` is refused while an unrelated job writes to `t/spark_out`. The message names the directory and the way on.

**A tester of the fix found a second case** (W158), which 0.5.0 has too: `t/*/day=1/*.csv` never inspected `t/asia`, because the next segment is a literal and not the last. Every directory to which a wildcard has led is now inspected, which costs one more listing of each. So `t/*/x/*.csv` is refused beside a job in `t/other`, which a test had accepted: a job can write `x/` too.

**Test.** Four rows of `FileSetTest.refusesAnIncompleteOrDoubledTable`. They replace the test of the exception.
