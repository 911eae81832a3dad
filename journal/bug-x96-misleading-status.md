# X96 and R43: the status of a long job misled

**Found by** independent testers, on 32 machines and on the web page.

| Symptom | Cause | Fix |
|---|---|---|
| About a minute left for seven minutes, on a skewed table | The estimate counts pivots, and nothing compared it with the time that passed | `EstimateFilter` |
| "1.0 s left", and then years, on 223 columns | A listing without its own estimate got 8% of the pass, and one that would be refused got its full time | Neither has an estimate |
| An estimate before any work was measured | It came from the usual cost of a pivot | It needs three measured pivots |
| `rank`, and "42 s left", while the result was stored | The driver's last report stayed | The driver's host reports the phase `store`, without an estimate |
| 0.4 s of encoding after a new driver | The statistics are one driver's | `stats.driver_count` says so |

**The filter.** Each estimate predicts an end. It is shown only if the ends of the last third of the remaining or elapsed time, and at least 5 s, are within a quarter of the remaining time. In a stall the end recedes by that third.
We replayed the rule on the two traces from 32 machines, both under faults. It withheld 71% and 56% of the estimates, among them those of a stall of 200 s with "443 s left".
It cannot foresee a fault or a heavy value: the shown estimates were still 0.27 to 2.9 times the true time (5th to 95th percentile of either trace), against 0.28 to 2.1 before. The high ones are from the last minute of a job.

**Rejected.** Adding up the drivers' statistics. The leader knows a lost driver's figures only from its last heartbeat, and a new leader not at all, so the sums would look whole and not be.
A weight for each pivot from the sample might foresee heavy values, and was not built.

**Tests.** `EstimateFilterTest`, `DriverHostTest`, and `WorkerDepartureTest.reportsThatTheStatisticsLackThoseOfALostDriver`.

**Cost.** `remaining_seconds` is null more often, and always in a search of under 5 s.
