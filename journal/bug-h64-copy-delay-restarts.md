# H64: the copy delay started again with each driver

**Found by** an independent tester of recovery.

**How it showed.** A job whose driver was killed every 7 s never copied its rows, and was held when a worker was lost for good.

**Cause.** `TableCopies` counted `--copy-after` from the start of its own driver.

**Fix.** The leader tells each driver the time since the job's first driver started (`JobSpecification.elapsedMillis`).

**Rejected.** To copy under every driver but the first: a short job that is preempted once would copy its table. To derive the time from the rest of the timeout: most jobs have none.

**Test.** `TableCopiesTest`, until now an expected failure. In the tester's script, all rows have copies, and the job survives the loss.

**A tester of the fix** found that an approximate search still had the fault, since `RuleJob` built its own specification without that time. `AvoidedWorkerTest.copiesTheRowsOfAnApproximateSearchWhoseEarlierDriversRanLong` shows it.

**Cost.** Time in the queue after the first start counts too, so a preempted job may copy sooner.
