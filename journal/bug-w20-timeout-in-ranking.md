# W20: a timeout during ranking gave `complete` without counts

**Found by** an independent tester who ran the cluster under load and faults.

**Symptom.** A job whose timeout passed in the phase `rank` was `complete`, with empty `distinct_count` values and shorter exports. Equal jobs without a timeout were then
answered from that result. The items were right.

**Cause.** The job's state depended only on whether the target level was reached, which it is before the ranking. A full disk or exhausted memory in that phase was
hidden in the same way, and so was a timeout under `--max-lhs`, whose result is reused too.

**Fix.** A search is finished only after its ranking. Otherwise the job is `partial` with the reason that stopped it, and has all its levels. Such a result answers no
later job. A timeout after the ranking, while the baseline is saved, still gives `complete`, because that result lacks nothing.

**Test.** `InterruptedRankingTest` blocks or fails the first shuffle of the ranking. Its three cases got no reason, or `max_lhs`, before the fix.

**Cost.** A job whose timeout falls into its last phase now exits with 3 instead of 0.

**Changed test.** `EnginePropertyTest.returnsWholeLevelsAndOnlyTrueItemsWhenItStopsEarly` asserted the faulty rule, that all levels mean `complete`, and 5 of its 200 seeds time out in the ranking. It now requires
exact column counts of a complete result. A partial result with all levels must have timed out, and must lack them.
