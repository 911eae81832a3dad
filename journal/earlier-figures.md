# Figures of earlier releases

The manual gives only figures that a current build can be held to. These were measured on release 0.1.0 (commit 799df62) and stayed in the manual
while the search changed under them. That was a mistake: on realistic tables, the next release took 0.7 to 3.2 times the CPU time of 0.1.0, and 7 times
on one, and no published figure showed it. `bin/benchmark all --compare` now measures every table against the previous build.

## Faults

These figures are of version 0.1.0 on `generate planted`, which took 97 s (84-114) in five runs on 32 workers. The leader and a worker
with the only copy of its shard were killed within 3 s, and both were restarted at once. Each row is one run, compared with three runs
without faults, and includes the worker's 1 to 2 s of downtime.

| Killed | Against the mean | Against the fastest |
|---|---|---|
| A worker, 20 s into the encoding; it scans its shard again | +21% | +30% |
| The driver's worker, in the seed phase | +3% | +11% |

## One machine

`keymine profile FILE --format canonical`, whole process, alternating with the peer on the same 8 cores of a shared AMD EPYC VM, with
the file in the page cache. Median and range of three runs. The peer is Desbordante's FDHits (pull request 701 at `bbfd3bb0`, on 8
threads), which was faster than HyFD wherever both ran. It finds no keys, and only counts its dependencies.

| Table | Keymine | FDHits | Ratio |
|---|---|---|---|
| iris, 150 x 5 | 0.21 s (0.18-0.27) | 0.02 s | 0.1 |
| nycflights13 flights, 336,776 x 19 | 1.22 s (1.17-1.31) | 2.07 s (1.88-2.23) | 1.7 |
| flights-3m | 0.73 s (0.68-0.83) | 3.90 s (3.31-4.36) | 5.4 |
| lineitem at scale factor 0.1, 600,572 x 16 | 1.14 s (1.02-1.32) | 10.5 s (8.7-12.1) | 9.2 |
| dense, 10,000 x 57 | 1.16 s (1.10-1.33) | 25.1 s (21.8-29.6) | 22 |
| dense, 30,000 x 57 | 1.60 s (1.41-1.71) | 124 s, one run | 78 |

The JVM's start and its compiler dominate these times. On tables of 1,000 rows and 60 to 109 columns, the peer is up to 1.4 times
faster.

The dense table at 1 million rows takes 7.0 to 11.5 s on 8 cores of a new VM, with its 520 MB of output, and 51 µs (38-60) of CPU
time a row, in six runs.

With the summary as output, on 8 cores of a busy machine, medians of three runs:

| Input | Time |
|---|---|
| lineitem at scale factor 1, 6 million x 16 | 4.6 s |
| planted, 2 million x 60, as CSV / as Parquet | 4.6 / 5.0 s |
| 3 million x 16, skewed, as CSV / as gzip | 2.4 / 3.4 s |
| The same with `--keys-only` / `--max-lhs 2` / `--nulls distinct` | 1.9 / 2.0 / 2.5 s |
| 20 million x 3 | 2.2 s |
| 400,000 x 5, 1.2 KB a row | 1.9 s |
| 300,000 x 200 | 10.2 s |

## Reading a result

`keymine job result` for the 19 million items of the dense table at 1 million rows, over HTTP on loopback, whole client process,
single runs:

| Format | Size | Time |
|---|---|---|
| `summary`, or one page | | 0.5 s |
| `canonical` | 520 MB | 1.2 s |
| `csv` | 2.1 GB | 1.6 s |
| `jsonl` | 2.6 GB | 1.8 s |

## Skew and memory

Worker processes on one busy machine, with `bin/benchmark` and `bin/benchmark-workers`.

| Case | Result |
|---|---|
| One value on 30% or 90% of the rows, Zipf columns, or only columns of few values; 8 or 16 workers | The busiest worker receives 1.00 to 1.13 times the mean |
| `planted` with a value on 30% of the rows, against none | 1.05 times the time |
| An encoded table of 6.9 times the workers' memory pools | Exact, at 109 MB resident for each worker |
| Ten times the rows on the same workers | 9.4 times the time, and the same memory |

## Many workers

1,000 workers on an otherwise idle 32-core AMD EPYC VM with 125 GB, of which they use 60 to 85 GB:

| Runs | Ready | Snapshot | Job | Leader | Peak RSS: median, worst | Sockets: median, worst |
|---|---|---|---|---|---|---|
| 2 | 19 s (18-20) | 13 s (13-14) | 109 s (105-113) | 0.49 cores | 102, 104 MB | 122, 1,072 |

Both results were exact.

## Analysts' jobs beside `planted` on 32 workers

| Workers | Scenario | Runs | p50 | p95 | Worst |
|---|---|---|---|---|---|
| 32 | `mixed`, with `--delay` 10, 40 and 55 | 3 | 4.4 s (3.0-6.0) | 13.7 s (9.1-15.6) | 14.6 s (11.5-17.0) |
| 32 | `mixed --delay 40`, with a worker killed and restarted at the peak | 1 | 5.1 s | 11.3 s | 12.4 s |

On 32 workers, the 50 jobs delay the nightly job by 3% between the means of three alternating runs, and by at most 9% between
consecutive runs.

`idle` on 32 workers takes 0.54 s (0.48-0.81), and 1.36 s for the first job of a new cluster.

## Analysts' jobs on one machine

Three coordinators, four workers of two threads, and the client share eight cores of a busy AMD EPYC VM. Times vary by 1.5x
between runs.

| Scenario | p50 | p95 | Worst |
|---|---|---|---|
| `flood`: alone | 0.48 s | 0.51 s | 0.51 s |
| `flood`: beside one search of 200 columns | 0.81 s | 0.93 s | 0.93 s |
| `flood`: beside 500 of them | 2.2 s | 4.1 s | 4.1 s |

The cost of TLS is below the noise. `planted` at 32 million rows, on eight workers of an otherwise idle 32-core VM, from `snapshot
create` to `complete`, on three alternating pairs of new clusters:

| | First job | Second job |
|---|---|---|
| Without TLS | 17.5 s (17.4-37.9) | 18.6 s (17.0-19.4) |
| `--tls-on-loopback` | 18.3 s (17.5-21.5) | 15.9 s (15.4-17.9) |

`soak` on three coordinators and two workers:

| | At the start | After 2,000 jobs | After 6,000 | Ten minutes later |
|---|---|---|---|---|
| Worker: threads, sockets, open files | 28, 10, 81 | 28, 6, 81 | 28, 6, 81 | 28, 6, 81 |
| Worker: disk | 0 | 0 | 0 | 0 |
| Worker: live heap | 13.1 MB | 15.2 MB | 19.2 MB | 13.5 MB |
| Leader: threads, sockets, open files | 54, 17, 88 | 59, 9, 88 | 60, 9, 88 | 50, 9, 88 |
| Leader: disk | 0.3 MB | 1.6 MB | 1.4 MB | 1.4 MB |
| Leader: live heap | 18.4 MB | 28.5 MB | 29.3 MB | 28.9 MB |

A worker remembers a finished job's epoch for ten minutes. A coordinator's heap levels off about 10 MB above its start: Ratis keeps
the log since its last snapshot, the replies of its last busy minute, and samples for its metrics.

## Shapes, at commit c6bb435

The script that wrote these tables was never committed. `Shape` was written afterwards from their descriptions, so its tables are of the same kinds
but have other rows.

Whole process on 8 cores of an otherwise idle AMD EPYC VM, with other such runs on its other cores. Median and range of three runs.

| Table | Items | Time | With ten times the rows |
|---|---|---|---|
| An id and 99 flags, each set on 2% of 10,000 rows | 100 | 0.70 s (0.67-0.72) | 0.74 s (0.70-0.75) |
| 4 one-hot variables of 10 levels, 10,000 rows | 40 | 0.85 s (0.85-0.90) | 1.10 s (1.02-1.13) |
| 10,000 x 200, 99% NULL | 0 | 0.82 s (0.79-0.92) | 0.98 s (0.95-1.04) |
| 2 million x 28, skewed, 2 to 8 values each | 4 | 1.71 s (1.68-1.72) | 4.09 s (3.97-4.54) |
| An id and 300 basket items, 100,000 rows | 301 | 1.44 s (1.37-1.48) | |
| 50,000 x 24, each row about 40 times | 288,764 | 2.86 s (2.76-2.89) | |
| The same 50,000 rows once | 305,671 | 1.22 s (1.21-1.32) | |

A fact table of 200,000 x 120 takes 2.59 s (2.48-2.83).

## Figures of releases 0.2.0 to 0.4.0

The manual had these until the main job had run at full size. Its headline was then the 69 s of a planted table, which is 37 times less than a natural one takes.

### Release 0.4.0 against 0.3.0

The figures of the other sections precede the corrections of 0.4.0. A cold profile took between 9% less and 17% more time with them, in [comparisons](cost-of-corrections.md) of the last builds on different machines. This is the latest on an idle host. Times are seconds over three alternating runs of the whole process, on an idle 32-core AMD EPYC VM.

```sh
bin/generate-warehouse --schema-seed 9101 --variant natural --rows 200000 --shards 4 --output-directory natural
bin/generate-warehouse --schema-seed 9102 --rows 8000000 --shards 8 --output-directory planted
time bin/keymine profile natural --workers 4 --stats stats.json
```

| Table | Size | 0.3.0 | 0.4.0, build 0e561284 |
|---|---|---|---|
| `natural` | 200,000 x 60 | 9.30 (9.00-9.45) | 8.48 (8.30-8.87) |
| `planted` | 8 million x 60 | 10.38 (9.97-10.66) | 9.75 (9.43-9.95) |

The checksums of the results are equal. [The journal](cost-of-corrections.md) has a comparison with an earlier build, which was 14 to 22% slower.

### Realistic tables on one machine

`keymine profile` on [tables with nothing planted](../docs/workloads.md#realistic-tables), whole process, on 8 cores of a 32-core AMD EPYC VM whose other cores ran
other tables. Times are seconds over three runs of build 0cbdf79, alternating with release 0.2.0, with `-Xmx28g`.

```sh
taskset -c 0-7 bin/benchmark realistic natural dense-1m --seed 7101 --repeats 3 --timeout 240 --compare OLD/bin/keymine
```

| Table | Size | Dependencies | Wall time | CPU time | Wall time of 0.2.0 |
|---|---|---|---|---|---|
| Warehouse `natural`, seed 7102 | 100,000 x 60 | 235,724,589 | 19.3 (19.0-19.3) | 131 | Over 240 |
| Seed 7101 | 100,000 x 60 | 192,786,082 | 13.4 (12.9-14.0) | 83 | 212 (205-224) |
| Seed 7103 | 100,000 x 60 | 114,669,929 | 10.4 (10.3-10.5) | 66 | 182 (178-187) |
| TPC-DS `store_sales_wide` | 100,000 x 42 | 178,592,825 | 8.6 (8.3-9.0) | 54 | Over 240 |
| `generate dense` | 1 million x 57 | 18,714,395 | 8.3 (7.8-8.4) | 48 | 9.8 (9.7-11.6) |
| `sensors` | 1 million x 29 | 133,473 | 8.0 (7.6-8.1) | 47 | 13.4 (12.9-14.3) |
| `tpch_wide` | 1 million x 39 | 1,654,624 | 5.9 (5.6-6.0) | 32 | 8.4 (7.7-8.9) |
| TPC-DS `inventory_wide` | 1 million x 44 | 1,042,349 | 4.8 (4.6-5.3) | 26 | 14.3 (12.7-14.4) |
| `periodic_snapshot` | 1 million x 20 | 40,310 | 4.1 (3.9-4.1) | 21 | 45.5 (43.1-46.4) |
| TPC-DS `store_sales` | 1 million x 23 | 923,446 | 3.5 (3.5-3.6) | 17 | 4.8 (4.4-6.4) |
| `equivalent` | 1,000 x 256 | 65,025 | 0.92 (0.92-0.95) | 3 | 9.0 (8.9-9.7) |

The checksums are equal wherever both builds finish. On 32 cores, the three `natural` tables take 12.2, 7.8 and 6.3 s, and keep 15 to 18 cores busy.
On 4 cores, some [shapes](../docs/workloads.md#shapes) and public tables that take 1 to 3 s are 10 to 35% slower than with 0.2.0.

### Bounds of the phases on 32 workers

The bounds of the first run's phases are their CPU time on all 128 cores, and their bytes at the 180 MB/s a worker that plain TCP reaches.

| Phase | Time | CPU bound | Network bound |
|---|---|---|---|
| Snapshot | 13 s | Not measured | |
| Encode | 25 s | 11 s | 9 s |
| Seed | 13 s | 4 s | 1 s |
| Search, of which the band takes 102 s and the enumeration 13 s | 1,040 s | 700 s | 441 s |
| Rank | 2 s | 1 s | |

Seed 2027, which the engine was tuned on, has five times as many items up to level 4. With `--max-lhs 4` it takes 205 s, against 293 s with release 0.2.0 on other machines,
and the checksums are equal. Its complete search has not been run at this size.

With release 0.2.0, 640 million rows of `generate dense` take 420 s, and have 2,048,006 keys and 84,876,422 dependencies.

### The planted table

These figures are a best case. The table is the [warehouse table](../docs/workloads.md#warehouse-tables) `planted`, of 60 columns: **planted pairs of rows refute all
its accidental items**, and leave 500 to 1,300 keys and dependencies. Each worker has 20 million rows as CSV, and the time
runs from `snapshot create` to `complete`.

On 32 workers, 640 million rows of the held-out seed 2029 take **33.0 s** from CSV and 33.7 s from Parquet. The snapshot takes 11 and 8 s of that, and the encoding 7 s.
Seed 3, which has the largest dictionaries of ten seeds, took 49.5 s from Parquet under a profiler. The other figures of this section are those of 0.2.0.

The workers are those above. Each figure is one run, and
every result equals the generator's answer. A schema is *held out* if the engine was never tuned to it.

```sh
bin/generate-warehouse --schema-seed 131 --rows 4000000000 --shards 200 --only-shard I --output-directory ROOT/facts   # on worker I
keymine snapshot create facts --path 'facts/*.csv' && keymine job submit facts --no-previous --wait
```

| Workers | Rows | Schema seed | Total | Snapshot | Encode | Seed and search | Shuffled a row |
|---|---|---|---|---|---|---|---|
| 200 | 4 billion | 131, held out; beside [50 analysts' jobs](../docs/analyst-benchmark.md) | **69 s** | 17 s | 20 s | 30 s | |
| 32 | 640 million | 101, held out | 55 s | 16 s | 15 s | 23 s | 61 B |
| 32 | 640 million | 112, held out | 65 s | 19 s | 23 s | 20 s | 96 B |
| 32 | 640 million | 141, held out | 56 s | 14 s | 20 s | 20 s | 86 B |
| 32 | 640 million | 102 | 47 s | 15 s | 11 s | 20 s | 53 B |
| 32 | 640 million | 3 | 55 s | | | | 77 B |

Cores are 50 to 60% busy during the search, because the waves of a round wait for the network together. On seed 141, the encoding's
dictionary exchange is two thirds of the traffic.

On 8 workers, 20 million rows in all take 8.4 s (6.9-11.4) over the held-out seeds 141 to 150, one run each, and shuffle 44 to 77 B a row.

On 640 million rows, `keymine check` verifies 113 rules in 9.2 s. With the current build, 50 rules of seed 2029 with 50 different left-hand sides take 27 s. `--max-error 0.01% --max-lhs 2` takes 246 s, because
its second level shuffles all rows for each column that can still determine another.

### The next night on the planted table

For `planted`, the saving in shuffled bytes falls with the number of workers. These ran in one process, and include the encoding and the ranking.

| Workers | Rows | Schema seed | Cold | Night 1 | Night 2 |
|---|---|---|---|---|---|
| 200 | 2 million | 8301 | 144 B a row | 27 B | 27 B |
| 1,000 | 3 million | 8303 | 214 B a row | 131 B | 96 B |

### Analysts' jobs beside `planted` on 200 workers

Three coordinators, and workers on the VMs of [the planted table](#the-planted-table). The nightly job has 20 million rows a
worker: that page's fact table with planted pairs. Every result was correct.

| Workers | Scenario | Runs | p50 | p95 | Worst |
|---|---|---|---|---|---|
| 200 | `mixed` | 1 | 7.3 s | 21.0 s | 24.5 s |

## Figures that the manual of 0.4.0 had

They were measured on releases 0.3.0 and 0.4.0, before the pull exchange, the cells and the listings in blocks.

### The next night on `natural`

With [reuse](../docs/nightly-job.md#what-the-next-night-reuses), nights 1 and 2 of the 640 million rows of seed 6101 take 394 and 384 s, which is 35% of the cold run. Each adds 0.5% of the rows, and
still shuffles about 1,800 B a row. Night 2 has the checksum of a cold run on its snapshot.
The times of this section omit the [early pass over the low levels](../docs/architecture.md#the-next-night) of a long night, which added 39% in a scaled-down run.

The next figures are of `natural` seed 8313: 16 million rows as Parquet, with a billion results, on 16 machines of 4 cores. Single runs, from `snapshot create` to `complete`.
Listing the items takes 31 to 33 s of each. The cold run and night 1 started on new worker processes, and the cold run had a slightly earlier build.

```sh
bin/generate-warehouse --schema-seed 8313 --variant natural --rows 16000000 --shards 16 --only-shard I --format parquet \
  --night T --output-directory ROOT/facts   # on worker I, with or without --churn
```

| Night | New rows | Deleted rows | Time | Of the cold run | Shuffled a row |
|---|---|---|---|---|---|
| 0, cold | | | 198 s | | 5,820 B |
| 1 | 80,000 | 0 | 71 s | 36% | 1,260 B |
| 2 | 80,400 | 0 | 55 s | 27% | 1,270 B |
| 1 with `--churn` | 80,000 | 9,937 | 132 s | 67% | 5,660 B |

### Skewed columns on 32 workers

640 million CSV rows of an id, 21 skewed columns of 2 to 64 values and 6 computed columns have 36 items. They take 10.4 s on 32 workers of 4 cores, from `snapshot create`
(one run). 160 million rows with the distribution of the shape `skewed`, whose result is empty, take 5.7 s on 8 workers.

### Rules and listings

The 55 columns of `workloads/freight_schema.py`, in one file (567 MiB as CSV, 89 MiB as Parquet), with every 214th `shipment_id` repeated. Seconds, as the
median and range of three runs, on 4 cores of a 32-core machine whose other cores were fully loaded. The command line is a
whole process on files. The API times run from the request to the downloaded result, on one running worker that has encoded the snapshot.

| Command | Rows | Command line: CSV | Parquet | Delta | API: CSV | Parquet | Delta |
|---|---|---|---|---|---|---|---|
| `check` | 100,000 | 1.41 (1.38-1.51) | 1.35 (1.11-1.36) | 2.02 (1.80-2.08) | 0.16 (0.14-0.16) | 0.12 (0.10-0.14) | 0.12 (0.10-0.15) |
| `check` | 1,500,000 | 4.51 (4.15-4.74) | 2.64 (2.48-2.79) | 3.20 (3.12-3.54) | 1.05 (0.93-1.29) | 0.29 (0.27-0.33) | 0.33 (0.30-0.33) |
| `violations` | 100,000 | 1.02 (0.97-1.08) | 0.97 (0.88-1.05) | 1.41 (1.40-1.57) | 0.16 (0.15-0.82) | 0.13 (0.13-0.41) | 0.15 (0.15-0.25) |
| `violations` | 1,500,000 | 2.98 (2.97-3.01) | 1.79 (1.75-1.88) | 2.38 (2.27-2.40) | 0.88 (0.83-1.09) | 0.53 (0.51-0.58) | 0.45 (0.45-0.48) |
| `explain` | 100,000 | 0.85 (0.77-0.88) | 0.83 (0.77-0.98) | 1.53 (1.47-1.59) | 0.06 (0.04-0.06) | 0.05 (0.04-0.05) | 0.05 (0.05-0.05) |
| `explain` | 1,500,000 | 2.26 (2.14-2.33) | 1.36 (1.21-1.44) | 1.86 (1.83-1.99) | 0.44 (0.40-0.48) | 0.12 (0.12-0.15) | 0.13 (0.13-0.14) |
| `--max-error` | 100,000 | 2.10 (1.98-2.29) | 2.02 (1.92-2.12) | 2.68 (2.65-2.71) | 0.53 (0.40-0.80) | 0.45 (0.41-0.70) | 0.54 (0.39-0.55) |
| `--max-error` | 1,500,000 | 7.19 (6.77-7.30) | 6.53 (6.48-6.57) | 7.10 (7.05-7.21) | 3.04 (2.56-3.27) | 2.81 (2.55-3.24) | 2.67 (2.57-3.54) |

The check has 13 rules, of which one has a `where` and two fail. The listing is `--lhs shipment_id --output FILE.parquet`, and the search
`--max-error 0.01% --max-lhs 2`.

Timed alternately with DuckDB 1.5.1, nine times each on those cores, the command line lists 14,018 Parquet rows in 1.51 s (1.36-1.69)
against 0.38 s (0.33-0.44), both as whole processes. On four local workers of 1.5 GB, one listing of 4.5 million rows, stored as 3.1 GB, took 104 s with its download.
With a heap of 300 MB, one run listed 5 million rows in 2.5 million groups, with `--keep-by`, in 57 s.

On the same 4 cores, `profile FILE --max-error 0.1%` takes 0.66 s (0.64-0.69) on adult, 0.98 s (0.92-1.20) on scms-shipments and 2.44 s (2.16-2.95) on
nycflights13-flights, in five runs each.

On 32 workers and 640 million rows of `planted`, `check` verifies 50 rules with 50 different left-hand sides in 27 s.

### Joins

Whole processes on 4 cores of an AMD EPYC machine whose other cores were busy; medians of three runs, with their ranges. DuckDB runs a full join of
both tables' counts by value.

| Command | Tables | Seconds | DuckDB |
|---|---|---|---|
| `join` | Parquet, 1.5 million x 40,000 rows | 1.7 (1.6-2.2) | 0.24 (0.23-0.25) |
| `join` | Parquet, 20 million x 3.1 million rows, one value on 30% | 4.9 (4.7-5.3) | 1.3 (1.2-1.4) |
| `foreign-keys` | Five Parquet tables, the largest 1.5 million x 55 | 12.4 (12.1-13.1) | |
| `foreign-keys --no-profile-keys` | The same | 6.0 (5.7-6.8) | |
| `foreign-keys` | TPC-H at scale factor 1, as 1.1 GB of CSV | 25.1 (24.3-25.7) | |

On 32 workers, one foreign key from 640 million rows to 100 million, with one value on 30% of the rows, takes 4.8 s (4.5-5.1: a `join` and two checks).
Those Parquet tables have three columns; a worker reads a whole file for its checksum, unless it has [already done so](../docs/architecture.md#rule-jobs).

### The real rules against 0.4.0

On 4 shared cores, `profile --max-lhs 4` of 1.5 million freight rows took 13.1 and 13.8 s, and 12.8 and 15.3 s with release 0.4.0.

### Realistic tables at commit 0cbdf79

`keymine profile` on [tables with nothing planted](../docs/workloads.md#realistic-tables), whole process, on 8 cores of a 32-core AMD EPYC VM whose other cores ran
other tables. Times are seconds over three runs, with `-Xmx28g`.

```sh
taskset -c 0-7 bin/benchmark realistic natural dense-1m --seed 7101 --repeats 3 --timeout 240
```

| Table | Size | Dependencies | Wall time | CPU time |
|---|---|---|---|---|
| Warehouse `natural`, seed 7102 | 100,000 x 60 | 235,724,589 | 19.3 (19.0-19.3) | 131 |
| Seed 7101 | 100,000 x 60 | 192,786,082 | 13.4 (12.9-14.0) | 83 |
| Seed 7103 | 100,000 x 60 | 114,669,929 | 10.4 (10.3-10.5) | 66 |
| TPC-DS `store_sales_wide` | 100,000 x 42 | 178,592,825 | 8.6 (8.3-9.0) | 54 |
| `generate dense` | 1 million x 57 | 18,714,395 | 8.3 (7.8-8.4) | 48 |
| `sensors` | 1 million x 29 | 133,473 | 8.0 (7.6-8.1) | 47 |
| `tpch_wide` | 1 million x 39 | 1,654,624 | 5.9 (5.6-6.0) | 32 |
| TPC-DS `inventory_wide` | 1 million x 44 | 1,042,349 | 4.8 (4.6-5.3) | 26 |
| `periodic_snapshot` | 1 million x 20 | 40,310 | 4.1 (3.9-4.1) | 21 |
| TPC-DS `store_sales` | 1 million x 23 | 923,446 | 3.5 (3.5-3.6) | 17 |
| `equivalent` | 1,000 x 256 | 65,025 | 0.92 (0.92-0.95) | 3 |

On 32 cores, the three `natural` tables take 12.2, 7.8 and 6.3 s, and keep 15 to 18 cores busy.

### Flags and NULLs

These [shapes](../docs/workloads.md#shapes) are whole runs of `keymine profile` on 4 cores of a loaded machine, in seconds, over three runs:

| Shape | 10,000 rows | 100,000 rows |
|---|---|---|
| `flags`, 100 columns | 1.09 (1.08-1.12) | 1.38 (1.35-1.38) |
| `one_hot`, 40 columns | 1.07 (1.06-1.08) | 1.26 (1.17-1.35) |
| `nulls`, 200 columns | 1.32 (1.27-1.36) | 2.42 (2.39-2.44) |

## The kernel against 0.4.0

The manual had these before [the tuning on real workers](kernel-on-real-workers.md).

These are [replays](../docs/benchmarks.md) of recorded pivots on one thread of a loaded Xeon VM at 2.5 GHz, with all partitions of a pivot in one round. The kernel of release 0.4.0, as it was moved to its module, and the present one took turns in one JVM,
three times each. The table has the means in µs a row. `-XX:UseAVX=2` selects 256 bits, where release 0.4.0 runs scalar code. No Arm processor was measured.

| `natural` seed and rows | Pivot | 512 bits: 0.4.0 | Now | Ratio | 256 bits: 0.4.0 | Now | Ratio |
|---|---|---|---|---|---|---|---|
| 9101, 4 million | `ticket_number` | 5.2 | 4.5 | 1.15 | 10.3 | 6.2 | 1.7 |
| 9102, 4 million | `voucher_number` | 7.4 | 5.4 | 1.4 | 15.2 | 6.6 | 2.3 |
| | `journal_number` | 9.4 | 7.0 | 1.35 | 18.5 | 8.2 | 2.3 |
| 9103, 4 million | `distance` | 4.3 | 1.7 | 2.55 | 9.3 | 2.4 | 3.9 |
| | `booking_date` | 16.7 | 3.1 | 5.4 | 33.9 | 3.9 | 8.8 |
| 9104, 4 million | `shipment_date` | 6.6 | 3.8 | 1.7 | 13.5 | 6.3 | 2.1 |
| | `journal_number` | 15.1 | 8.1 | 1.9 | 25.5 | 10.0 | 2.55 |
| Geometric mean of those | | | | **1.9** | | | **2.9** |
| 73019, 1 million | `employee_id` | 61.0 | 13.7 | 4.5 | 95.0 | 18.2 | 5.2 |

That table and the next are of the kernel before [its tuning on whole jobs](kernel-in-whole-jobs.md). The present one is a further 1.34 times as fast with 512 bits, and 1.26 times with 256.
Six pivots of seed 9104 with 16 million rows, on which it was tuned, take 17.0 CPU seconds (16.9-17.6) against 22.9 (22.7-23.2), and 23.6 (23.0-23.8) against 29.8 (29.8-30.2). Those are three replays side by side, in rounds of 300,000 rows.

The cycles of each part are its samples in one profile of four of those pivots, with 512 bits, divided by its operations. The rooflines are estimates for cached data and a core without a second busy thread.

| Part | For each | Cycles in 0.4.0 | Now | Roofline | Operations in 0.4.0, millions | Now |
|---|---|---|---|---|---|---|
| Group scan | Row | 38 | 21 | 8 | 256 | 99 |
| Splitting | Row | 45 | 33 | 8-10 | 458 | 193 |
| Comparison | Pair | 25 | 22 | 8-10 | 494 | 309 |
| Tree walk | Pair | 33 | 20 | 8 | 494 | 197 |
| Screening | Pair | 6.9 | 2.5 | 0.7 | 1,685 | 9,778 |
| Copy into whole bytes | Row | | 250 | 40 | | 5 |

## CPU time of build b1870ff4 against 0.4.0

Build b1870ff4 and release 0.4.0 ran alternately on an idle AMD EPYC VM of 32 cores without AVX-512, several jobs side by side on their own cores. Figures are the CPU seconds of all processes, with each run listed.
A run was stopped after 340 s. Checksums were equal wherever both builds finished.

```sh
bin/generate-warehouse --schema-seed SEED --variant natural --format parquet --rows ROWS --shards 8 --output-directory table
time taskset -c 0-7 bin/keymine profile 'table/*.parquet' --workers 8 --worker-heap 3g --stats stats.json   # 4 million rows
time KEYMINE_JAVA_OPTIONS=-Xmx30g taskset -c 0-9 bin/keymine profile 'table/*.parquet' --stats stats.json   # 1 million rows
```

| Seed and rows | Dependencies | 0.4.0 | b1870ff4 | Ratio | Shuffled a row: 0.4.0 | b1870ff4 |
|---|---|---|---|---|---|---|
| 9301, 4 million | 447 million | 1,116; 972 | 883; 760 | 1.3 | 3,170 B | 1,280 B |
| 9302, 4 million | 2,139 million | Stopped at 2,444; 2,480 | 1,931; 1,718 | Over 1.3 | | 1,050 B |
| 9303, 4 million | | Stopped at 2,534; 2,606 | Stopped at 2,592; 2,648 | Unknown | | |
| 9304, 4 million | 1,235 million | Stopped at 2,351; 2,495 | 1,387; 1,199 | Over 1.8 | | 1,640 B |
| 73019, 1 million | 2,764 million | 2,837 | 655 | 4.3 | | |
| 73025, 1 million | 2,536 million | 2,360 | 1,078 | 2.2 | | |
| 9220, 1 million | 4,834 million | Stopped at 3,084 | 1,350 | Over 2.2 | | |

The search takes over 88% of each finished run. The first four seeds were new, and the engine was tuned on the last three. On 73025 and 9220, the enumeration takes about 80% of the wall time.

## 1,000 workers with 0.4.0

On one idle machine of 32 cores, `bin/benchmark-workers --workers 1000` profiles 10 million rows in 507 s. A worker's peak RSS has a median of 135 MB (one run).
With TLS, `generate-warehouse`'s `natural` table of seed 2027 and 100,000 rows takes 623 s there (one run). Its 178 million dependencies do not fit a heap of 36 MB, so the driver's worker had 1 GB.
Both figures are of release 0.4.0. No build that [gathers](../docs/architecture.md#small-tables) these tables has been timed on 1,000 workers.
