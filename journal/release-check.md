# The independent check of 0.5.0

**Problem.** Moved work, spilled rows, partial records, restored progress, reuse between nights, database snapshots and real rules each had tests, but few jobs combined them under faults.
Two testers, both models that wrote none of the code, listed the promises and checked recorded requests against them.

**Result.** No result was wrong or lost in 3,561 jobs under 668 faults, on builds 5e173a54 and 0b5249f7. After [the last fixes](memory-of-many-stages.md), the testers' script ran again on 8f19918e, which has the release's code.
It recorded 20,848 requests, 1,898 jobs and 110 faults in the combined check, and 37,205 events, 604 jobs and 70 faults in the history test. Every promise held, and every pair of the nine paths occurred under a fault.
One job exceeded the limit of 300 s, and then completed under its 15th driver. The sections below describe the two earlier builds.

## Method

Every node was a process in its own network namespace, with TLS, on one machine of 32 cores. Each run had four cores. Other work kept the load average between 110 and 170 during the runs of 5e173a54, so no time here is a benchmark.

| Check | Cluster and faults | Oracle |
|---|---|---|
| The [history test](history-test.md) | Five coordinators, small thresholds on some workers. Kills, pauses, partitions, power losses, old, empty and damaged disks, changed sources | The reference |
| The combined check, written for this purpose and not in the repository | Three coordinators, four or five workers; small, default or mixed thresholds; pools down to 20 MB. SIGKILL, SIGTERM, pauses, throttling, cut, one-way and slow links, lost disks and machines, terminated database sessions. It ends with SIGKILL of all nodes, and reads every result again. One run of each build has no faults, and only new random tables | The reference up to 60,000 rows. Release 0.4.0 beyond that; at 60 columns, its checksum and levels 0 to 4. DuckDB for rule counts and listings |
| Targeted runs of the combined check | Full disks, small drivers, and coordinators' directories; see below | The same |

Beside the database snapshots, a writer moved rows between two PostgreSQL or MySQL servers in 46,335 two-phase commits, so only a snapshot of one point in time has the expected result.
The combined checker has a mutation test of ten of its verdicts.

## Counts

| Build | Check | Requests | Jobs | Faults |
|---|---|---|---|---|
| 5e173a54 | Combined, 20 minutes | 32,651 | 889 | 276 |
| | History test, 20 minutes | 94,697 events | 1,161 | 175 |
| | Full disks, spilled covers, directories | 6,056 | 199 | 99 |
| 0b5249f7 | Combined, 7 minutes, without the large tables at default thresholds | 12,116 | 992 | 66 |
| | History test | 17,110 events | 310 | 37 |
| | Covers that overflow the driver | 1,245 | 10 | 15 |

Earlier builds, from ff975c12 to 1f594fb6, had another 800 jobs and 162 faults in the combined check, and 597 jobs and 68 faults in the history test, with no wrong or lost result.

Of the 1,881 jobs of the two combined checks, 1,879 searched, 567 of them during a fault; the other two were listings. They covered 956 new random tables, and 22.9 million items were compared.
Another 19 tables were skipped because the reference took over 30 s.

## Paths reached

These are the jobs of the two combined checks that had a checked result. On each build, every pair of the first nine paths occurred in one job during a fault.

| Path | Jobs | During a fault |
|---|---|---|
| Moved work | 209 | 202 |
| Spilled rows: a worker wrote stage outputs to disk while the job shuffled, possibly for another job | 142 | 135 |
| Partial records | 1,128 | 392 |
| Compression | 1,260 | 415 |
| Restored progress | 82 | 82 |
| Background pass | 1,052 | 213 |
| Reuse between nights | 629 | 177 |
| Database snapshot | 181 | 156 |
| Real rules | 1,722 | 537 |
| Row copies of a long job | 962 | 514 |
| Shards read from copies | 62 | 61 |
| Near rules | 683 | 244 |
| Heavy values | 513 | 242 |
| Packed cover | 1,167 | 361 |

## Verdicts

The numbers are the comparisons of the two combined checks. H marks a promise that the history test checks too; it had no violation.

| Promise | Verdict | Comparisons |
|---|---|---|
| P1: a job covers all rows of its snapshot | Held | 3,505, H |
| P2: a complete result is exact | Held | 1,687, H |
| P3: a result and saved interim levels survive restarts; a final status never changes, also at a change of leader | Held | 22,176, H |
| P4: a partial or interim result has exactly its levels, and its reason is true | Held | 4,676, H |
| P5: a job is held and names its shards, and never runs on a subset | Held | 155, H |
| Reuse between nights is exact, and counts the old, new and deleted rows | Held | 629 |
| A database snapshot is one point in time, or is not created | Held | 181 |
| A real rule's violation count is exact, and the rules are repeatable | Held | 12,492 |
| Listings, checks, approximate searches, joins and foreign keys are exact | Held | 4 listings, H |
| Power losses and damaged, old or empty disks undo no commit; a deleted object stays deleted | Held | H only |
| A changed shard or a corrupt cache is never used | Held | H only |
| A repeated request id leaves one object | Held | 7 lists of all jobs, H |
| A fault causes only the documented errors | Held, except for fault 2 below, which the checker allows | 44,767, H |
| The service recovers, and no node or thread ends by itself | Held | 796, H |
| With second copies, a job survives the loss of a worker without being held | Held | 178 |
| After SIGTERM a node exits with 143 in time, and a worker hands over its rows | Held | 101 |
| A new driver resumes from the checkpoint | Held | 26 |
| Row copies give way when their disk space is needed | **Missed** in one configuration; fault 3 below | |

## Targeted runs

| Question | Setup | Outcome |
|---|---|---|
| Nearly full disks | Four workers on tmpfs of 16 to 48 MiB. 87 jobs; 60 faults, which were kills, and files that filled a disk for some seconds, also across a restart | 18 jobs ended with `disk_full`, all with a `--cache-size` above the disk's size. Every result was exact |
| A spilled cover | 8 MB of driver memory a worker, small thresholds, 6,860 uniform rows of 32 columns, kills | Five jobs spilled 3.4 to 5.5 MB of a cover of about 1.1 million sets. Three of them resumed on a new driver. All had the checksum of 0.4.0, over 138 million items |
| A cover that overflows | The same memory, default thresholds, kills and pauses | Four jobs ended as `result_too_large` with levels 0 to 5, which are empty, as in 0.4.0. Two jobs on a million rows of 60 columns had exact interim levels 0 to 4, and were cancelled after that |
| Coordinators' directories | Leaders and followers under 87 jobs. Three restarts each on the own, an old and an empty directory | All rejoined, and nothing was lost |
| The directory guard | Eight directories deleted, renamed or replaced under a running coordinator; two with changed metadata only | The eight exited with status 1 within 1.4 s, and rejoined after a restart. The two kept running |

A wrong guess: covers of 290,000 and 500,000 sets did not spill with that memory, so the first two tables missed the path. Only the counter `spilled_cover_bytes` showed it.

## Doubtful verdicts

| Observation | Explanation |
|---|---|
| A job on a million rows of 60 columns exceeded the limit of 300 s | It met 23 faults, ten of them on its driver, and shared four cores with a second client's jobs on that table. It resumed from its checkpoints, and was exact after 310 s |
| The two cancelled jobs above were reported as slow | Their limit of 110 s was too short for single levels under kills, and the run was ended. Their final state is therefore unchecked |
| A coordinator logged a `SEVERE` line of Ratis | Its directory had just been removed on purpose |
| Three listings had no checksum, and one ended `failed` with `disk_full` | Faults of the checker, which treated them as profiles. Both are documented. It was corrected, and run again on the same records |
| 75 jobs of the history test ended `failed` with `limit_exceeded` | Its checker accepts that only after the job's own timeout, and without any level |

## Faults found

None gave a wrong result.

| | Fault | State |
|---|---|---|
| 1 | A copy that failed during a plan of copies ended the copier thread of a long job. Lost copies were then not replaced, and `redundant_rows` was stale | Fixed in ed7698b6. No thread failed in the later runs |
| 2 | A connection that a database server ends is reported as 422 `invalid_input`, which a client does not retry | In the [known issues](../docs/known-issues.md) |
| 3 | If a disk fills before `--cache-size` is reached, row copies that are under a minute old are not evicted, although no job reads them. A new job can end as `disk_full` meanwhile. Without faults, 3 of 28 jobs did with a `--cache-size` above the disk's size, and 0 of 25 with the default | Open at 0b5249f7. Only `CacheDirectory.reserve` uses the last evictor |

## Not covered

- More than five workers, separate machines, tables over a million rows, and all time targets.
- Hash collisions, overflow at 40 billion rows, and an enumeration without an index.
- Watermarks after a rollback of all coordinators, cluster identity, `force-rejoin`, backups and upgrades.
- Hung disks, coordinators' full disks, and uploads or spilled stage outputs on a full disk.
- Permissions, S3, Delta, Iceberg, MariaDB, and crashes of a database server.

The test suites cover most of these, but their authors wrote the code.
