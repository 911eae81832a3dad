# X75: the page's Explain failed on a divided file

**Found by** an independent tester of the clients.

**Symptom.** If a witness was in a file that is divided into ranges, the page showed "Cannot read properties of undefined" in place of the verdict.

**Cause.** Since [K14](bug-k14-row-is-file-position.md) a witness has the file's path. `describeRow` searched for it among the shard ids, which are `PATH@OFFSET` for ranges.

**Fix.** The page shows such a path as it is, without a worker. No other view looks up a witness's shard.

**Test.** `WebPageTest.explainsWithAWitnessInADividedFile`.

**Cost.** None.
