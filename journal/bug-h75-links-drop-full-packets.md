# H75: links that drop only full packets stall jobs

**Found by** a tester of the fix of [H53](bug-h53-partly-reachable-holder.md). Release 0.5.0 has it too.

**How it showed.** Four workers had two replicas of each shard, and one worker's links dropped packets over 1,400 bytes, as with a wrong MTU. The jobs read `running` without a message.

| Job | No fault | All packets dropped | Full packets dropped |
|---|---|---|---|
| Profile | 4 s | 23 s | 194 s |
| Listing | 3 s | 21 s | 335 s |
| Profile with `--reducers` | 4 s | 23 s | Unfinished at 450 s |
| Join, driven by that worker | 2 s | 41 s | Unfinished at 450 s |

**Cause.** The transport's probes are small and pass, so a request fails only after 70 to 120 s. The link's probe then waited as long again. The driver's own links are in no `LinkTable`,
and its small ping makes the worker reachable again. A driver on the faulty worker is never held, so it does not move.

**Fix.** Every test of a link now needs full packets.

| Test | Change |
|---|---|
| The transport's probe | 9 KiB each way, which exceeds a jumbo frame. A request fails as on a link that drops everything |
| A link's probe | It times out after 10 s |
| The driver's ping of an unresponsive worker | 16 KiB each way, so the worker stays unresponsive. A driver on the faulty worker is then held, and moves |
| An encoding | Its inventory has only small requests, so the run with 48 workers chose the faulty holder again and again. After an aborted run, the driver pings all workers. After two, it controls the run itself |
| A worker's link to the leader | Heartbeats pass, so a driver would fetch its job for ever. After a failed request, the worker sends two large echoes between small requests. If only those fail, its driver fails, and the next one starts elsewhere |

**Rejected.** To pad heartbeats: 18 MB/s at the leader of 1,000 workers. To pad only those of workers with a driver: the worker would be dead for 30 s, return, and get the same driver again. A timeout of 3 s for those echoes was tried, and found nothing: the second took the stalled connection of the first, and failed with it before its own timeout.

**Tests.** `FullPacketTest`, two tests of encodings in `AvoidedWorkerTest`, `LeaderClientTest.givesUpIfOnlySmallRequestsReachTheLeader` and `CutLinkTest.takesALinkWhoseProbeHangsForCut`. In the tester's script, on a loaded machine, the four jobs now take 27, 22, 28 and 68 s, against 26, 22, 25 and 57 s with all packets dropped.

**Cost.** A probe is seven packets each way instead of one, so a congested link loses more of them. Under load, a peer that the leader hears has 20 s in any case.
