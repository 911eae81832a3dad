# L35, L37: one slow clock still deleted a new upload

**Found by** an independent tester of the fix for L31, which had caused L35.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| L35 | One follower was 8 days behind, and the other 60 s and restarting. When that one returned, a new upload was deleted | Once the later of two clocks was refuted, the expiry by the earlier one was applied. Both can be wrong | The lifetime starts again at the majority's time, which the command carries. If that reading is disputed too, it can be corrected again |
| L37 | The only coordinator was 8 days behind, and an upload before its first reading of the clocks was deleted by that reading | Without a reading, the lifetime counted from the leader's clock, and no dispute was recorded | An upload first polls the clocks. Without a reading it gets a dispute that any reading refutes, and nothing expires while its dispute is refuted |

**Rejected.** Refusing uploads without a reading: a coordinator with only local workers, and a larger declared size, may never get one.

**Tests.** `UploadExpiryDisputeTest`. `refutesAStartWithoutAReadingAtTheFirstOne` failed before. The test of the correction calls a new method, so only the tester's script showed L35 on the old code.

**Cost.** Such an upload stays longer, by the time until the reading. Without a reading, an upload waits up to 0.5 s for the poll.
