# H17, K23, K24: jobs on 1,000 worker processes

**Found by** an independent tester of the cluster (H17), and in [many-workers](many-workers.md) (K23, K24).

| Id | Seen once |
|---|---|
| H17 | A job on a planted table of 5 million rows was `held` after 600 s, with other load in its last minutes. On a quiet machine it was exact in 209 s |
| K23 | A `natural` table of 100,000 rows was stopped after 921 s, at 25 of 30 pivots. The scaling of reducers has changed since |
| K24 | With TLS, heaps of 36 MB were exhausted, on an earlier build |

**Not tried again.** Each run needs about 70 GB and a machine to itself, so there is no cause, no fix and no test. None gave a wrong answer.
