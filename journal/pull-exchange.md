# A pull exchange, set logs and heavy cells

This is the design. [exchange-on-32-machines](exchange-on-32-machines.md) says what was built, and has the measurements. It replaced the waves of [exchange](exchange.md) and [overlapping-waves](overlapping-waves.md).

## Problem

4 billion rows of `natural` seed 6101 took 2,583 s on 200 machines, and the search used 42% of the cores' time. The driver's trace shows four causes:

| Seen | Cause |
|---|---|
| The mean reducer of a large wave worked 34% as long as the slowest | A wave assigns its buckets in advance, and ends at a barrier |
| Two pivots took 108 and 128 rounds instead of 6 | Senders push, so memory must be reserved on all reducers at once. One refusal halved the waves for all, and for good |
| 31 of 51 records a row were heavy rows, on 242 routes that had 9% of the operations | A heavy value is shuffled again, whole, for each branch |
| 508 million sets were reported for a cover of 17 million | Reducers see each other's sets only through the driver, between rounds. A pivot's first round reported 30 to 60 million |

## 1. Reducers pull

A **stage** is an immutable description: a row filter, a route with its seed, and the number of buckets. Any **holder** of a split can compute the stage's
**index** for that split, which is its selected row numbers sorted by bucket. The index is a pure function of the stage and the split's codes.

A **task** is a stage, a range of buckets and a set of splits, usually all. It is sized to about 48 MB, so that a slice of one of 200 holders has 240 KB; a message costs as much as 30 KB.
A worker with free memory takes a task from the driver's queue, and pulls one **slice** for each split, with one request for each holder. It keeps two or three tasks in flight.

```java
record Stage(StageId id, String encodingId, RowFilter filter, ShuffleKey route, int bucketCount) {}
record Task(StageId stageId, BucketRange buckets, List<SplitRange> splits) {}
record PullSlices(Stage stage, BucketRange buckets, RecordLayout layout, int[] splitIds) {}
record Slice(int splitId, long splitRowCount, long stageRecordCount, ByteSlice records) {}
interface StageSource { StageOutput openOutput(Stage stage, Split split); }        // On a holder: codes, fingerprints or join values
interface TaskProcessor<R> { R processTask(Task task, List<Slice> slices); }       // On a reducer: regions, candidates, counts or joins
interface Exchange { <R> StageHandle runStage(Stage stage, TaskPlan tasks, Request<R> processor, Consumer<R> results); }   // On the driver
```

| Concern | How it follows |
|---|---|
| Exactness | A reducer needs exactly one slice for each split, and their `splitRowCount`s must add up to the snapshot's. The slice is its own receipt, and is whole or absent, so attempts cannot mix. When a stage ends, the driver checks that the tasks' record counts add up to the sum of `stageRecordCount` |
| Memory | A worker asks only for what it can hold. One that is short takes fewer or smaller tasks, and no other worker notices. A task that turns out too large goes back with its measured size, and is divided |
| Idle, new and slow reducers | They take tasks at their own pace, the largest first. The last tasks of a job are raced |
| A lost reducer | Its tasks in flight go back to the queue |
| A lost or slow holder | The reducer asks another holder of that split, which builds its index on the first request. The driver is not involved |
| A large group at the end | An idle worker asks the busiest one for some branches of its group, and copies the rows from it. It acts as a remote thread: the owner still commits the task, and takes the branches back if the helper fails |
| The driver's work | One small message for each task: about 200 a second at full size. No message grows with the workers |
| Small tables, many workers | Placement, not another protocol. Splits are first gathered on as many holders as keep slices above 8 KB, or copied to every reducer if that takes fewer bytes than the stages would. A reducer prefers its own copy |

**What a holder keeps.** One row-major copy of its codes, and 4 bytes a row for each open stage. It packs a slice when it is asked for, by `Long.compress` on each word, so the layout
can shrink while a stage runs, and a record's position in its slice identifies its row. Measured on one loaded core, for 20 million rows of 11 words and 3,200 partitions, in CPU ns a row, over eight passes:

| Index | Pack 11 words | Pack 6 words | Pack 2 words |
|---|---|---|---|
| 15-24 | 73-98 | 31-45 | 22-30 |

That is about 1.2 ns for a sent byte of the wider records, where today's packing and partitioning take 12 cycles. If the copy does not fit the memory, the same code packs runs of rows into a spill file, sorted by bucket,
and a slice is a range of each run. That is one sequential write and read for a stage, instead of a scan for each wave.

Options that were not chosen, by reasoning only:

| Option | Against it |
|---|---|
| Push with credits | A sender scans in row order, so it has records for every reducer at once, and the one without credit stalls it. A partition still belongs to its reducer before its cost is known |
| Materialized slices in the holder's memory | 0.9 to 1.7 GB for each open stage instead of 80 MB, with the layout fixed at the start |
| Exact partition sizes, added up in a tree | A barrier for each stage. The sample finds every value that matters for memory |

## 2. One log for each pivot holds its sets and its progress

What was built is simpler: one log for each job, for which the search never waits. [checkpoint-log](checkpoint-log.md) says why that suffices.

Each pivot has an append-only **set log** on three workers, of which the first orders the entries. One more log has the root's plan and the sets from before the regions.

| Entry | Content |
|---|---|
| `Plan` | A stage with its region, or the division of a cell |
| `Sets` | Packed agree sets of real pairs |
| `Done` | A finished task, or a finished region of the enumeration |

A reducer appends its new sets several times a second, and reads the others' by offset. Entries are immutable, so it reads them from a peer in a tree, and not from the owner.
The owner replaces a prefix by its compaction, as today's compactor does for a group of sets with one highest column.

Two rules make every prefix of a log a checkpoint:

1. An entry can be read, by a reducer or a planner, only when all copies have it.
2. A worker appends `Done` only after every set that it has found so far, in any task. A helper appends its sets before it answers.

So a finished task has relied only on sets that are safe. A lost copy is replaced at once. If all copies of any log are lost, the regions start again, since other logs may have relied on its sets.
A short job has one copy, on its driver's worker, and gets the others when it has run for some seconds. A new driver reads the `Plan` and `Done` entries, and queues the rest.

**Slow start.** A pivot starts with one task, and doubles its tasks in flight while most reported sets are kept. The other workers stay on earlier pivots. The first tasks also measure each pivot's work for a row, which gives the progress its weights.
In the trace, four times the rows replaced about 1.9 million of a pivot's 1.1 million sets. So even perfect sharing may report some 7 sets for each kept one at full size [projected], against 30 now.

## 3. Heavy values are cells

A **cell** is the rows with given codes in some columns, with its region. The route of a stage omits the values that are too large for a task, and each becomes a cell.
The model below came first. [What was built](#what-was-built) differs from it, and has the measurements.

### The model

A model replays `BranchPlanner` with the final cover and the driver's sample (78,500 rows) of four new `natural` seeds of 2 million rows, and counts what each policy would send.
The *limit* is the share of the table that one task can hold. Each policy includes those above it:

| Policy | What a cell does |
|---|---|
| Split | It is shuffled by each branch, as today |
| Open columns | A record has only the branch, the allowed columns and the open right-hand sides |
| Minority rows | If under 1/200 of its rows lack its usual value of a right-hand side, every violating pair has one of them. They go to all holders, and the others stay where they are |
| Block pairs | It is cut into blocks of half the limit, and each pair of blocks is a task, if that sends less than a split. A cell of 1.5 times the limit is then sent twice, and not once for each branch |
| Combiner | A holder sends equal records once, or twice for a key. The model counts only the records that are unique in the sample |

Heavy records and bytes for each row of the table, at a limit of 3%:

| Policy | 8401 | 8402 | 8403 | 8404 |
|---|---|---|---|---|
| Split, whole records | 132; 9,450 B | 21; 1,680 B | 35; 2,590 B | 56; 4,220 B |
| Open columns | 132; 3,080 B | 20; 460 B | 35; 1,190 B | 56; 1,380 B |
| Minority rows | 58; 1,730 B | 10; 340 B | 32; 1,180 B | 33; 1,150 B |
| Block pairs | 33; 1,050 B | 9; 280 B | 17; 720 B | 22; 800 B |
| Combiner | 22; 700 B | 6; 210 B | 11; 450 B | 17; 620 B |
| All, at a limit of 1% | 49; 1,540 B | 17; 630 B | 31; 1,310 B | Not run |
| For comparison: the light values, with open columns | 20; 1,210 B | 32; 2,220 B | 26; 1,840 B | 24; 1,670 B |
| The same without the right-hand sides of earlier pivots | 970 B | 1,420 B | 1,140 B | 1,070 B |

The model is optimistic in its final cover, and pessimistic in its small table, which has more pivots, and in its combiner, since a holder has far more rows than the sample. It ignores that block pairs repeat the splitting of a row.

- **The limit matters most.** Today it is 0.6% of the table at 200 workers, to balance a wave, or less for memory. With a queue it is set by memory alone, and 3% of 4 billion narrow records is 2 to 4 GB.
  It must also stay under half of what a worker will receive in the rest of the job, so that none gets over 1.5 times the mean.
- **We had expected narrower records to suffice.** They do not. Seed 8401 has 3,565 cells, most with one open right-hand side that is constant or nearly so, and at a limit of 1% it has over 30,000. Minority rows end that recursion, and leave 258.
- **One route for several regions** was our first idea: rows of a cell ride on a later pivot's stage if their value is light there. It saved only 16 to 38% of the heavy records of the split policy, and ties the stages together. Not chosen.
- Heavy rows are 9 to 37% of all bytes with every policy. The light values alone exceed or approach the budget of 2,000 B, so they need narrower records too.

All of this is one kind of task: **the pairs between two sets of rows of a cell**, either of which may be empty or local. That also covers the new rows of a next night, and the minority rows of a bounded pass.
A column that is constant on a cell, as the holders' counts show, joins its path, and leaves no rest.

### What was built

[The architecture](../docs/architecture.md#heavy-values) describes it. It replaces the splits for balance, the refinements, the scan for constants, the narrow check of a heavy route, the frequent tuples and the spread rows.

| Decision | Why |
|---|---|
| Holders pack a cell once, and a task is several runs of its blocks | Copying rows into tasks would multiply the holders' work and memory. The tasks are also designed from exact sizes, so a wrong estimate of the combiner cannot overfill one |
| A projective plane, not pairs of blocks | A cell of t times the limit is sent about t + 1 times instead of 2t - 1, and two rows of different parts meet only once |
| A row's block is a hash of its combined columns, not of its position | After a fault a holder may keep other rows of a tuple, while finished tasks stay finished. By position, a pair could move into a finished task |
| The scan returns example rows | Their agree sets prove the constants, and refute all other right-hand sides for the path, so no narrow shuffle is needed |
| The other rows of a cell with few partners are sent once | The model left them on their holders. That needs tasks that prefer a worker, which the queue lacks |

**Measured** on three worker processes with the limit forced to 3% of the table in both builds, in single runs on a loaded machine, so without times. The natural tables have 102,000 rows, and `skewed_columns.py` 200,000.
The old build splits by hash buckets. Each result has the same canonical output in both. The cells give heavy MB; wide shuffles; `search_work` in millions.

| Table | Light MB | Old | Cells, first estimate of a split | Cells, as kept | Heavy share, old and kept |
|---|---|---|---|---|---|
| `natural` 9101 | 207 | 161; 161; 392 | 98; 164; 345 | 92; 156; 341 | 44%, 31% |
| `natural` 9102 | 168-173 | 180; 210; 377 | 74; 108; 279 | 84; 148; 292 | 52%, 33% |
| `natural` 9103 | 189-191 | 506; 576; 702 | 90; 146; 308 | 106; 181; 323 | 73%, 36% |
| `natural` 9104 | 103 | 139; 212; 409 | 54; 120; 305 | 55; 128; 300 | 57%, 35% |
| `skewed_columns.py` | 5 | 15; 52; 151 | 131; 11; 566 | 18; 47; 160 | 75%, 78% |

The target of a quarter is missed with whole records, as the model predicted. The gain of the higher limit was not measured: the model has 2 to 3 times fewer heavy records at 3% than at 1%.
Blocks, partners and the combiner were not measured apart.

- **Waiting for the light values of all pivots gained nothing.** With it, seeds 9101 and 9103 sent 99 and 101 MB, against 98 and 90. The sets of a later pivot differ on the earlier one, so they cannot remove a branch of its cells.
  It would also have kept a pass from ending at its work limit. It was removed.
- **The first estimate of a split was too high.** It gave a value that is still heavy as many branches as its cell, at every depth, and so chose blocks for the largest cells of `skewed_columns.py`. There the old build needed only 1.4 shuffles for a split.
  A value now keeps the branches by the eighth power of its share of the cell, so only columns that leave the rows together, as in H28, look expensive. No other exponent was tried.
- **Counting the repeated search of the copies** (0.1 of a sent record for each branch) made no difference on seeds 9101 and 9103: 101 and 90 MB without it, against 98 and 90.

### Narrow records and true agree sets

Within a task's region, the agree set of two narrow records refutes exactly what the whole rows' would. So the kernel may prune by it. It must not enter a log, though: it would claim that the omitted columns differ,
which is false for a right-hand side that another task or a true dependency has closed, and on a later night, when the rows that closed it are gone. So a worker fetches the two whole rows of each new set, by their positions in the slices,
before it appends the set. At 0.03 sets a row, that is about 5 B a row.

## Order of work

1. Stages, indexes, slices and the queue, with the region search as their first user, and the cover still on the driver. Cells start as splits by branch. Measure it against the waves.
2. Beside each other: set logs with recovery; cells; spilling and placement; narrow records.
3. Bounded passes, narrow shuffles, rule jobs and joins move to stages. `Wave`, `WaveScheduler`, `WaveAssignment`, `Shuffler`, the remedies for heavy values, the task broadcast and the checkpoint store are deleted.
