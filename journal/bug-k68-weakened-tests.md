# K68: tests that had become weaker after a failure

**Found by** an independent tester of the test suites, who read each change that had followed a failed test. Only R61 hid a fault of the product.

| Id | What was lost | Now | Planted fault that it shows |
|---|---|---|---|
| R51 | `NextNightBandTest` needed only 3 interim results of the background pass | It needs 20 again, and has 31 to 42, since the pivots wait on two nights of three. Twenty further nights must each have one | The pass reports only some results; it drops its agree sets |
| R53, R55 | `StageFaultMatrixTest` had that pass in one workload, and all fault suites copied after 60 s | Every table gets each of the twelve faults beside the pass. Copies start after 10 s, except in `FaultScenarioTest`, which expects held jobs | The pass fails after any retry |
| R57 | `WebFailoverTest` accepted any sign-in at the former leader | Only after a further term in its log. `DeposedLeaderSessionTest` takes a leader's majority away, and finds no sign-in granted | No read barrier; a term that outlasts the leadership |
| R59 | `WebPageTest` accepted any violating group as a rule's example | That stays. `WebRulesTest` requires the exact rows where one group violates the rule | |
| R61 | The property tests loaded all classes first | They do not; [H51](bug-h51-class-loading-deadlock.md) is fixed | No watchdog |
| R62 | `SmallJobTest` had a smaller wave limit | It has the default, and a table that one worker cannot gather. Its former table must stay on the driver's worker | Every table is gathered on one worker |
| R63 | K7, K8, W43 and K40 were asserted as conventions; K18, K33 and H41 had no test | All seven are expected failures | |

## What failed first

- **A blocker that blocked the pass.** `PivotBlocker` took every `ValidateRows` for a pivot's. The pass sends that request too, for the rows of its failed checks, and so waited for itself in one of 40 seeds. It now knows those by their shuffle keys.
- **H41's former test passed in 2 of 7 runs.** Its clock jumped to the timeout, and the listing could give way to level 2 before the job noticed. The clock now starts with the listing, 200 ms before the timeout.
- **Twenty seeds without the pass** gave 22 to 28 bands for the minimum of 20, so that case has its original 30 seeds again.

With a copy delay of 100 ms and 12 seeds, the 46 suites that took the new default gave no wrong result.

**Not done.** The example of a rule is the group whose task ends first. The smallest code would be the same only within one encoding, and the first row of the files needs all violating groups. The manual now says that it can vary.

## Tests that were missing

| Id | Test | Planted faults |
|---|---|---|
| R64 | `AttemptRunnerTest`, on the job's clock | The first attempt counts; no minimum of failures; no new count after an unavailable worker |
| R64 | `StagePriorityTest` | A critical stage is not first; a stage is always, or never, deferred |
| R64 | `OversizedSearchTest.listsTheLowLevelsWithoutTheForecastOfTheFailedListing` | The low levels are listed under that forecast. A first version passed on it, since the driver listed them without the request that the test delayed |
| R65 | `ShufflerTest`; `BackgroundPassTest` has the other two cases | The pass's stages save the main state |
| W47 | `NegativeCoverHeapTest`, on a real heap; `ProgressLogTest` | The list is emptied first; the cover is read first |
| L3, L16 | `LogEndTest.syncsTheOpenSegmentThatItRecovers`; `UploadTransportTest` | No sync; no cancellation; a timeout that ignores the size |
| 128 columns | `ManyColumnsTest` | `PairChecker` reads two words of a set, or `containsAll` three. It misses `GroupScan.addDifferingRows` with two |

**Cost.** About 50 more jobs in `StageFaultMatrixTest`, and 45 s of CPU time for `ManyColumnsTest`.
