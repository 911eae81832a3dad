# Ten users on small workers

**Question.** Do workers of 256 MB with 16 threads and small disks keep within their heap and cache under mixed load, and does every job end that completes alone?

**Workload.** One coordinator and three workers with `--cache-size 100m` shared four cores of a loaded machine for 20 minutes. Each of ten users repeated a random action: a profile, check, listing, approximate search or join,
16 concurrent `explain` requests, or a new snapshot with a job on it. The four tables had 60,000 to 1,000,000 rows and 10 to 60 columns, as CSV and Parquet. A fifth, of 3,000,000 rows and 50 columns, barely fits the cache
and the memory together, and was only used for snapshots. No fault was injected.

| One run each | c83df0b3 | With [the eviction of scans](bug-h54-failed-spill-ends-other-job.md) |
|---|---:|---:|
| Jobs that completed | 841 of 841 | 1,320 of 1,320 |
| `explain` requests that completed | 2,288 of 2,288 | 3,664 of 3,664 |
| Snapshots of the four tables that were refused as `disk_full` | 1 of 220 | 0 of 334 |
| Snapshots of the fifth that were refused as `disk_full` | 13 of 51 | 30 of 79 |
| Nodes that ran out of heap, exited or were declared dead | 0 | 0 |
| Highest heap after a full collection | 215 MiB | 222 MiB |
| Highest `keymine_worker_cache_used_bytes`, sampled about every second | 100.0 MiB | 100.0 MiB |
| Highest use of a state directory, with the files outside `--cache-size` | 308 MiB | 332 MiB |
| Slowest job, with its time in the queue | 116 s | 58 s |

The machine's load differed between the runs, so their throughput is not comparable. In each run, all jobs of one kind on one shared snapshot had the same checksum, report (apart from witnesses) or first rows. They were not compared with the reference.

**What it does not show.** The fifth table's snapshot is still refused beside other work in some requests, although it succeeds in others. The heap has little margin, and listings and sorts take twice the cache again outside it.
