# Progress in a replicated log

## Problem

Release 0.4.0 sent a checkpoint when a pivot ended, in order, to two workers, without a sync. At full size no pivot counted as finished for 26 minutes, and the bounded pass (183 s) and the enumeration
saved nothing of their own. A lost copy stayed lost until the next pivot ended, so machines that failed one at a time took the whole search with them. The twentieth lost driver failed a job, whatever it had achieved.

## Design

[pull-exchange](pull-exchange.md) proposed a log of events for each pivot, whose entries nobody may read before all copies have them. We built something weaker, because all sets pass through the driver's cover before any other reducer reads them.

Every second, a thread reads **what is left to do, and then the cover**. A set enters the cover before any task that found it or pruned by it is finished, and the cover never refutes less than before. So that pair is a valid checkpoint by itself.
Any commit of any driver is then as correct as any other, and the copies need no quorum, no order and no repair protocol. Fencing only keeps a deposed driver from replacing a better checkpoint.

| | A log of events for each pivot | Commits of a state (built) |
|---|---|---|
| The search waits for three disks | Before it can use another reducer's set | Never |
| What is written | Every reported set, and then the compaction | Only sets that survive until the next second |
| One pivot loses all copies | All regions start again | There is one log |
| A short job | Appends to a local copy | Reads a clock |
| A new holder | Needs the log's history | Gets the live entries from the driver's memory |

A commit lists the ids of immutable entries: runs of the cover, new sets of its unpacked list, the proven items, the open work, and finished regions of the enumeration. The holder answers with the ids that it lacks. That one request is the
append, the probe for a lost copy and the catch-up of a new one, so the driver keeps no cursor. The holder appends frames to one file, syncs once for each commit, and rewrites the file when half of it is obsolete.

Splitting by pivot is not needed. The three copies of a job with a final cover of 2.7 MB took 70 MB in 102 s, or 26 times the cover. For the 46 MB of the full size that projects to 1.2 GB, or 2.4 MB/s over 500 s, and ten times that for a hard schema.

### What is left, not what was done

Our first plan was to replay `Plan` and `Done` entries. That needs the same seeds, buckets and heavy values on the new driver, and the same branches, although its cover is larger. Instead, a half-finished task is saved as the same task with
**one more row filter**, which selects its unfinished buckets. Its pairs agree on the route, so the filter partitions them, and the new driver plans it like any other task. Heavy values needed such filters already.
The filters name codes, so under another encoding the open pivots start again. A bounded pass saves its undecided candidates after a route, and an enumeration its finished regions, of which any prefix is valid.

### Lost drivers

A commit has a number that grows with the finished work. The leader resets a job's count of lost drivers when that number exceeds every earlier one. "The driver has saved something" would not do:
a job that crashes its host and loses its log each time saves something on every attempt.

## Measurements

Single runs on three cores of a loaded machine, with one thread for each worker. The table is `natural` seed 4417, 1.2 million rows by 50 columns.

| Fault | Result |
|---|---|
| None, three workers | 102 s |
| Every process killed at 72 s, and restarted | 138 s, with the same checksum. The status read 16 of 34 pivots before, and 18 of 30 after |
| Five workers; a holder wiped eight times, and then the driver | Three copies each time that the rows were protected again, 3 to 9 s later. The search was resumed |

Of the 36 s, 6 were the restart, and 11 the sample and the listing of levels 0 to 4 on cold JVMs. The status then stood still for 14 s, while six stages were packed again and the kernel was compiled. The log itself is at most a second old.

Four deliberate faults each made `RegionResumptionPropertyTest` report wrong results: finishing a bucket too many, finishing a task or a route before its sets are in the cover, and keeping filters under another encoding.

## The estimate

The position of a pass is now its finished rows, in pivots and in any order. With that, the earlier curve (half of the time even, the rest peaking at 55% of the pivots) was too high early on, since the cover makes 11 to 30% of the planned pivots needless.
It also reached 0 s before the enumeration. We replayed the status of four jobs (seeds 4417 and 5521 to 5523, 27 to 102 s), up to 90% of their time:

| Model | Estimates within a factor of 1.5 | Worst |
|---|---|---|
| The earlier curve | 67% | 0.04 and 4.0 |
| Linear, with 10% for the enumeration and the ranking | 78% | 0.52 and 3.1 |
| A quarter on the curve, 15% for those, and 70 or 80% of the open pivots | 90% or 87% | 0.65 and 2.7 |

We took the last, with 75%. On a job that it was not fitted to (seed 9102, 72 s), it gave 1.13 to 1.58 times the remaining time, until the last tenth. **It misses the target of an estimate from a fifth of the job on:** there is none before the third pivot,
which was at 60% of that job. These jobs are short, and their compilation inflates the first pivots, so the fit may be low for long ones.

## A cover beyond the heap

Two limits bound at nearly the same size, about 0.03 sets for each byte of heap: the packed sets in the driver's share, and the enumeration's index of 18 bytes a set in the pool. Lifting one alone gains nothing.

- **Blocks spill in place.** Snapshots of the cover, selections and log entries all refer to the same blocks, so replacing a run by a spilled copy would free nothing. Only their headers stay, a twentieth of the size.
- **The enumeration streams.** The sets that contain a region's required columns form a small cover, and one scan for each required column tests minimality.
- Not built: reducing the cover for each part of the lattice on the driver. A part with one required column needs every set for its minimality test, which we calculated to take dozens of compactions of the whole cover, in sequence.

**Streaming is about ten times slower.** We enumerated the cover of seed 9102 (435,000 sets) with regions of a fiftieth of it, the ratio at which an index stops fitting. The index took 26.5 s and 15,283 regions. Streaming gave the same
8.3 million merged items in 39,204 regions and 438 s, with about half of a core. Each region scans the blocks, where the index intersects bitmaps. It replaces only a job that ended as `result_too_large`. An index that is sharded across the workers would be the faster design.

## Limits

- A task that runs for minutes is saved only when it ends, and so is a pivot of a table that one reducer holds. Their agree sets are saved sooner if several reducers share the region.
- A new driver sends the whole cover to the holders again, since its runs have new ids. It does not resend the enumeration's output.
- Nothing here was measured on more than five workers, and the spilling of the driver's cover ran only in tests.

## What a new driver repeated

| Step | Cost | Now |
|---|---|---|
| The real rules | 45 s with the seed, on 32 machines | In the log |
| Witnesses, probes and near rules, if a pass had started but finished nothing | Not measured alone | Two flags in the log. No item relies on them |
| Listing the restored levels before the first pivot | 7 and 8 s, on 16 cold workers | Beside the pivots. Not timed again |
| The sample, and reading the log | 9 s on restarted workers, 2 to 3 s on warm ones | Unchanged |
| A bounded pass beside the pivots | Its levels came 21 s later, and the job 5 s | Unchanged. Its cover is a fork, which would have to be merged for each checkpoint, and the finished pivots already spare it their candidates |
| The blocks of a heavy value | Not measured | Unchanged. They are a few large tasks that run at once on a large cluster, so saving the finished ones gains little |

A restart of every process at 70% of a job of 184 s cost 33 s before the third row was changed, of which 3 s were the restart itself.
[time-left](time-left.md) replaces the estimate above.
