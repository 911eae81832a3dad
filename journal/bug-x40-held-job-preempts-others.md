# X40: a job that lacked a file preempted others although slots were free

**Found by** a review of the fix for [H1](bug-h1-driver-relocation.md), which caused it.

**How it showed.** On three workers, two users had a wide job each, and a high-priority listing was held for a missing file. It moved after 15 s and after 31 s, and each move
preempted one of the two jobs, although the worker that it left had free slots.

**Cause.** A held driver moves to the workers on which it was held least often, by preemption if need be, because only they may reach the shards. The leader could not tell a cut link from a missing file.

**Fix.** A held driver reports `heldForFiles` if every live worker answers it, and no encoding has excluded one for its cut links. Such a job takes free slots on any worker before it preempts. In the same run it now restarted on its own worker, and preempted nothing.

**Rejected.**

- Free slots first for every moved job. After a cut, a high-priority job would stay held while others occupy the only worker that reaches its shards.
- Only the answers to the driver. A holder that answers, but can send to nobody, then looked like a missing file; the test of a cut showed that.
- No move at all while `heldForFiles`. If a cut ever looked like a missing file, H1 would return.

**Tests.** `SchedulerTest.preemptsForAMoveOnlyIfAnotherHostMayReachTheShards` fails if the planner ignores the flag. `RuleJobFilesTest` and `FaultScenarioTest` require the flag for a changed file, and
its absence after a cut.

**Cost.** One more field in heartbeats.

**Limits.** A move after a cut still preempts while the old worker has free slots. During any move the job is briefly not `held`, so a waiting command prints "Resumed" and then "Held" again.
