# H4: a wide table with a small result did not finish in some runs

**Found by** an independent tester of the search: 70,000 rows and 132 columns, with 8 keys and 789 dependencies, took seconds in some runs on four reducers and did not end in others. Release 0.2.0 always finished it.

**Cause.** A race between lanes, seen in the job's trace. The probes overflow on this table, so the regions must find its near-duplicate pairs, which belong to the second and third pivots. The fourth pivot's task was
selected while those two were still running. Its region excludes their pairs, so its reducers set out to collect the maximal agree sets of all other pairs, with 89 open branches. A moment later the driver knew that the region had no
branch left, but a round ended only at a budget of about half a million sets for each reducer, and slowed down as they grew.

**Wrong guesses.** That the stricter definition of a near-duplicate had stopped the probes early: they end by three overflows, and find none. Runs with a short timeout also misled, because they all completed: the timeout abandons the
main pass, and the single levels that follow find no candidate.

**Fix.** While a round runs, the driver plans its region again if the cover has grown, after half a second and then at doubling intervals. Once at most half of the task's branches are left, it stops the round and repeats it with a new task. Each
stop needs another halving, so they are few. A stopped reducer reports nothing and finishes nothing, so a lost or late request costs only time.

**Rejected.** A time limit for every round would repeat the long, useful rounds of large tables. Reporting a stopped round's witnesses was tried: millions of redundant sets then took up to 18 s to compact.

**Test.** `StaleRoundTest` forces that order on random flags. Its first version, which forced only the start of the second pivot, was stopped after 120 s before the fix. It now takes 3 s.

**Limits.** A cover of over 2 million sets is not planned again. Reducers of one round still do not see each other's sets.

**Checked** with four worker processes and four reducers on four shared cores, at a load average of about 100:

| Tables | Outcome |
|---|---|
| The tester's | 30 of 30 runs complete with the expected checksum, in 7 to 10 s. 16 of them stopped a round |
| Six random orders of its columns and rows, one run each | All complete with 8 keys and 789 dependencies, in 10 to 14 s. Three stopped a round |
| Five new seeds of a similar shape, 70,126 x 128, two runs each | All complete with the checksum of release 0.2.0. None stopped a round, so they do not show the race |
| 300 new seeds from 91000 of `matchesReferenceOnSmallTables`, three tables each | All equal the reference, with drawn small thresholds and with the default ones |

The tester's generator is lost. The similar shape has skewed dimensions with attributes, and one near-duplicate pair for each column.
`StaleRoundTest` also loses each reducer's first request to stop, and stops random rounds of jobs that must equal the reference.
