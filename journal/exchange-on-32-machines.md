# The pull exchange, as built and measured

[pull-exchange](pull-exchange.md) is the design, and [Architecture](../docs/architecture.md#the-exchange) describes the mechanism.

## Where it differs from the design

| Design | Built | Why |
|---|---|---|
| Task sizes come from the sample, and a task that is too large goes back | Holders report exact counts by range, and a stage has tasks only after all have | A reducer reserves exactly what it pulls, and the row count is checked before any work. Several stages are open, which hides the barrier |
| A holder has only an index | Sorted runs, which hold row numbers if the row-major copy fits, and else records | One code path serves every record kind and the spill. With records, packing took 13% of the CPU time on 32 machines; with the copy, 2.3% |
| A replicated log for each pivot orders the sets | The cover stays on the driver. A *feed* for each region goes to the reducers in a tree, and reports are acknowledged by index | A reducer reads only sets that the cover has, so [one log for the job](checkpoint-log.md) can be written in the background |
| Idle workers take branches of a large group | Not built | |
| Fingerprint shuffles become stages | They still use `WaveScheduler` | [Their second pull depends on the first](gathered-tables.md#narrow-shuffles-stay-in-waves) |

## On 32 machines

The question was whether pulling removes the idle time of the waves. The table is `natural` of seed 9101, with 10 million rows on each of 32 workers of 4 cores, as Parquet with cold page caches.
Each figure is one run on the same machines, whose hosts took 5 to 30% of the cores' time. All runs gave 9,122,539 keys and 660,975,234 dependencies, with one checksum.

| Build | Snapshot to `complete` | Search | Its CPU time | Shuffled a row |
|---|---|---|---|---|
| 0.4.0 | 571 s | 534 s | 31,176 s | 4,030 B |
| 96ae909b: the exchange alone | 496 s | 465 s | 28,780 s | 3,990 B |
| d234bfcc: the row copy, real rules (23 s) and near rules | 494 s | 425 s | 27,156 s | 3,740 B |
| 59ef319f: cells, the portable kernel, and exchanges that skip a running flush | 386 s | 316 s | 22,344 s | 3,470 B |

In the last run, reducers reported 4.4 sets for each one that was kept, the busiest received 1.45 times the mean, and heavy values were 5% of the regions' bytes.
Its search still used only 55% of the cores' time. The two runs before it showed:

| Seen | Cause | State |
|---|---|---|
| The first pivots take 12 s each, at 128 MB/s a machine | Records of 96 B saturate the links | Narrow records, below |
| The bounded pass takes 135 s, of which the last 45 are nearly idle | It sends 830 B a row that no pivot uses, and ends with a few large tasks | Open |
| The last 100 s are mostly idle | Heavy values, and large groups on one worker | [Cells](pull-exchange.md#3-heavy-values-are-cells) |
| 27 s before the first pivot | The region of a near rule had four groups of 100 MB | [Refused now](near-rules.md) |
| In 3 of 6 thread dumps of the driver, 66 to 90 of 100 task threads waited for the cover | Each exchange of sets waited for its flush, also after its round had ended | It skips a flush that is running |
| `NoSuchMethodError` after a new build was copied over an old one | The JDK accepted the old build's AOT cache | [Caches are named by build](startup.md) |

In the last run, levels 0 to 4 were complete after 143 s, of which 52 s went to the encoding, the seed and the real rules.

The same processes then ran the job again, warm and with its encoding. 50 analysts' jobs arrived during its bounded pass, one worker lost its power at pivot 6, and the driver at pivot 12.
It took 431 s and had the same checksum. The lost worker caused no visible pause. The new driver repeated the seed and the real rules for about 45 s, and then went on at pivot 13; those two should be in its log.
The analysts' results were exact, with a p50 of 7.5 s and a p95 of 28.5 s.

On one machine with 4 workers and a million rows, the exchange alone took 185 CPU seconds against 149, under load.

## With partial records and compression

Build 40bbd7b6 adds partial records, compressed pages, and the real rules and the bounded pass beside the pivots. The table is the same, on other machines of that size. Each is one run, with the same checksum.

| Run | Complete | Levels 0 to 4 | Search | Its CPU time | Shuffled a row |
|---|---|---|---|---|---|
| Cold, with 50 analysts' jobs at 120 s | 299 s | 216 s | 263 s | 22,869 s | 1,260 B |
| Warm, with three faults | 317 s | About 215 s | | | |

From 120 to 260 s, the cores were 95 to 98% busy, of which the hosts took 8%: the job is now bound by CPU time. The CPU time did not fall, since it now includes the rules, the compression and the analysts.
The bounded pass took 180 s beside the pivots, and 90 s alone: each of its serial steps queued behind their tasks. The analysts' p50 was 4.7 s, and their p95 14.6 s.

In the second run, the driver's machine lost its power at 84 s and restarted 10 s later, another was destroyed at 129 s, and a third was cut off from 169 to 199 s. The job was never seen `held`. The new driver was searching after 8 s.
The cut link stopped nearly all tasks for over 10 s, since each task needs a slice of every holder. The workers' state was on a disk that keeps unsynced writes.

## Next: narrow records

A pivot's records carry the columns of all earlier pivots, which are the widest, although its pairs must differ in each. The model in the design puts them at 30 to 40% of the light values' bytes. [partial-records](partial-records.md) has what was built in place of this design.

1. A task omits those columns. Its layout is its own, since a slice is packed from the row copy when it is pulled.
2. The kernel takes an omitted column as differing. That is wrong only for a pair of an earlier pivot's region, whose true agree set the cover has or will get.
3. No set leaves the reducer before it has fetched both whole rows, by their positions in the slices. The next night's digests need those rows anyway.
4. If a fetched pair agrees on an omitted column, the reducer reports the true set. It may have pruned by the narrow one, which refutes right-hand sides that the true set does not. So it drops the task's state, adds the narrowest such column and searches again.

Truncated hashes of wide columns would save more, but a collision must then be resolved inside the kernel.
