# H76: one cut link defeats the handover after SIGTERM

**Found by** an independent tester of the fix of H60. Release 0.5.0 has it too.

**How it showed.** Five workers ran a search whose rows had no copies yet. The link between one holder and the driver's worker was cut, and the holder got SIGTERM.
The leader and three staying workers reached it, but it waited 30 s and left, and the job was `held`, in 2 of 2 runs. Without the cut, it handed over in 1 s. No answer was wrong.

With only the driver's worker reaching the holder, the job was held in 1 of 2 runs. Copies to the cut workers took 20 s to fail, the working route copied little meanwhile, and a failed copy starts no `LinkProber`.

**Cause,** from the tester's reading of the code and a log. Only the driver plans copies, from the workers that answer it. It noticed the cut after 20 s, and a held driver moves only after another 15 s.
The leader knows that the holder is leaving, but does not move the driver sooner.

**Fix.** The driver pings each draining worker that has rows without a copy (`WorkerMonitor`), and names in its heartbeat those that have not answered for 3 s. If one is leaving, the leader moves the driver at once.
A copy from a draining worker that has run for 3 s has its link probed. If that fails, all links to that worker are probed, and the copies on cut links are given up.

| Rejected | Because |
|---|---|
| The leader plans the copies | It knows neither the encoding in use nor its replicas |
| The driver reports itself as `held` | A slow ping under load would show users a state that is not true |
| Moves without a limit | On a full link every driver may miss its ping, and none would copy. Three are allowed |
| To probe all links at each departure | A leaving worker would get a handshake from every other |

**Tests.** `WorkerDepartureTest.handsOverRowsThatTheDriverCannotReach`, until now an expected failure. Its grace period is now the default of 30 s instead of 5 s, since the detection alone takes 3 s. The driver's calls never end, so only the move passes it.
`AvoidedWorkerTest.handsOverTheRowsOfAHolderThatOnlyTheDriverReaches` has the second case. In the tester's script, the holder leaves after 13 s, and the job goes on.

**Cost.** A driver whose ping takes over 3 s under load moves needlessly, and repeats the work since its checkpoint.

**A tester of the fix** stalled a leaving holder for 3.5 s at a time. With the first timeout of 3 s, three drivers were moved and their copies cancelled, and the handover was lost in 4 of 4 runs that the earlier build completed.
The timeout is now 5 s, the default after which the leader itself gives a silent worker up. A cut is noticed 2 s later for each probe. Only the tester's script shows this, since a test would depend on a margin of a second.
