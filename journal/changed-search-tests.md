# Changes to the tests of the search and the cache

A change to a test must leave it as strict, and must not avoid a failure. These were checked against that rule, not by their author.

| Change | Verdict |
|---|---|
| a9f62e25: `RegionRoundTest`, `RewrittenFilesTest` | As strict. Each passes one new argument, with a value that keeps the old behaviour. All other test code of the commit is new |
| 64d9a1bf: `CacheDescriptorsTest` | Stricter. It only removes four `@ExpectedFailure` marks |
| 45608346: `EnumerationOrderTest` | New, with an expected failure that named its own assertion. [K51](bug-k51-property-test-timeout.md) has since made it pass |
| A night with a rewritten shard in the history test | As strict. It adds a table and a job, and changes no check, limit or fault. Its nightly client visits each earlier night a third less often |
| The first draft for `StageFaultMatrixTest` | Wrong, and corrected; see below |
| The first draft for `StaleRoundTest` | It replaced the run without a fault, and did not assert that its fault fired. Both runs now exist, with that assertion |

## What a9f62e25 broke

It was committed while `EnginePropertyTest` was failing, and nobody recorded the seed. At f08c3811, that test passed with its default seeds in two runs, so the cause is unknown. [K51](bug-k51-property-test-timeout.md) is the one known cause of a failure there.

`StageFaultMatrixTest.hasASiteForEveryRequestOfTheSearch` did fail, and rightly: the commit added the requests `MeasureGroups` and `StopRounds`, at which no test injected a fault.

- The draft added a workload for `MeasureGroups`, which failed its own check of the counter `constant_heavy_parts`: its three heavy columns were in no dependency. Now any two of them determine the third,
  and the workload takes that path. The other workloads are unchanged.
- `StopRounds` is exempt from the matrix, because it needs a round that becomes stale while it runs. The driver does not wait for its reply, so its faults are a stop that is lost and one that comes late or twice. `StaleRoundTest` has both.

The matrix assigns faults and seeds by the index of a site, so the new sites change which three of the twelve faults most of the others get. With four times the seeds, each site gets all twelve.
Seeds 237 to 996 gave no wrong result. In seed 769 the fault never fired, because its worker got no `EnumerateRegion` in 12 jobs. That depends on the JVM's processors: a worker gets one in a third of the jobs on two processors, and in
nine of ten on eight, with and without the fix of K51. The test can therefore fail on a machine with two processors, and was left as it is.
