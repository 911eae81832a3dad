# Partial records

## Problem

On 32 machines, the first pivots saturated the links with records of 96 bytes, and the pivots sent about 2,500 of the job's 3,470 B a row. On 200 machines, the operating system alone took 9 ns of CPU time for each
byte, 5.6 ns at the margin. A pivot's records had the columns of all earlier pivots, which are the widest, although its pairs must differ in each.

The designs in [pull-exchange](pull-exchange.md#narrow-records-and-true-agree-sets) and [exchange-on-32-machines](exchange-on-32-machines.md) call these records *narrow*. That word already names the shuffle of fingerprints.

## Why it is exact

Let O be the omitted columns. Each is excluded from the region, or determines an excluded column.

1. A pair of the region differs on all of O, so its agree set on partial records is its true one. Every step of the kernel therefore treats it as on whole records.
2. The round prunes only by true sets: those of the feed, and those that earlier rounds have reported. It adds none of its own.
3. So it lists every pair of the region that refutes something new. It may also list *foreign* pairs, which agree on a member of O.
4. A listed pair is compared again on whole rows. Only that gives a set, and the digests for the baseline. A task is finished only after that.

| Case | Why it holds |
|---|---|
| Cells and their combiner | The argument is about the rows that were sent, whichever those are |
| Spilled runs, no row copy | An output never changes, and its pages do not depend on the requested fields. A record is named by its index in a page |
| A holder is lost after the pull | The fetch fails, and with it the task. The round has left nothing in the reducer's sets |
| Distinct NULLs | The same comparator decides both comparisons |
| `--keys-only` | Nothing depends on the right-hand sides |
| `--max-lhs` | A limited region excludes no column, so its records are whole |
| The next night | Old pairs are skipped by the same plans. The kernel moves new rows to the front, and keeps their indexes. The digests come from the fetched rows |
| Equal partial records | They can differ in O, so they are not deduplicated. If many are equal, the region goes back to whole records |
| Screens | One that was planned on a column that is now omitted would read it as constant. The plans are dropped when a column goes |

## Options

| Option | Result |
|---|---|
| Prune by the partial set, and search the task again with the column if a fetched pair turns out foreign (the earlier design) | Not built. An independent column of s bits of selectivity makes one listed pair in 2^s foreign, and a task lists thousands. On seed 9101, every region with partial records had foreign pairs, so each would have added nearly all columns, one repetition at a time |
| Send a few bits of each omitted column, and prune by a set if they differ | Not built: about 50 bits a record, and the digests need the fetch anyway |
| Prune by the set with all of O added | True, but it refutes nothing for the members of O, so the same pairs are listed |
| Search the listed rows again as whole records | Simplest, but it repeats the lookups, on up to half of a small task's rows |
| **List without pruning** | Built. By symmetry, a task with 1/j of the rows so far has about 1/j as many open pairs as the cover has sets. Concurrent reducers do not prune by each other's newest sets either. The reported sets rose by 6 to 10% |
| Fetch whole records instead of the omitted fields | Twice the fetched bytes, and a task that overflows would be sent twice |
| Truncate the wide *allowed* columns too | Not built. Equal low bits would hide a violation of that column as a right-hand side. The kernel would need separate bits for "may agree" and "does agree". After compression, about 12 of 38 B are at stake |
| Make the low bits of a wide column the pivot, so that later records need only those | Not built. Its region then has pairs that agree on no real column, and costs as much as the whole search on 1/2^bits of the pairs |

## What needs an omitted column

We had expected the header id to be needed in nearly every region, since the lines of one order agree on about 25 columns. On 4 million rows of seed 9101, 10 of 25 regions asked for one or two columns, each after one to four tasks had
overflowed. The choice is by gain: a foreign pair costs 1,024 bits. Nothing is remembered between regions, since an overflow sends no byte twice.

The kernel skips pairs by the excluded columns, and cannot by an omitted one. Ten omitted columns of 2 bits would give it 17 times the pairs, few of which are listed. So a column on which over 1 in 24 sampled pairs of the route agree is sent.
This and the return to whole records for repeated rows come from reasoning; neither loss was measured.

## Measurements

The tables are `natural` with 4 million rows, on four worker processes with `--reducers 4`. The three variants of one build ran at the same time on the same four cores of a loaded machine, once each, and gave one checksum.
Nothing was tuned on seed 9104. A quarter of the slices are a worker's own, and count uncompressed.

| Seed | Records | Regions, B a row | All shuffles, B a row | Search CPU | Reported sets |
|---|---|---|---|---|---|
| 9101 | Whole | 2,337 | 2,884 | 518 s | 3.33 million |
| | Partial | 1,493 | 2,082 | 521 s | 3.54 million |
| | Partial and [compressed](page-compression.md) | 989 | 1,415 | 576 s | 3.60 million |
| 9104 | Whole | 1,065 | 1,493 | 582 s | 4.75 million |
| | Partial | 763 | 1,243 | 627 s | 5.21 million |
| | Partial and compressed | 447 | 787 | 670 s | 5.06 million |

A byte between processes of one machine costs little, so these times show the cost and not the gain. With both, the regions of seeds 9102 and 9103 sent 756 and 1,027 B a row.

On 32 machines, with 320 million rows of seed 9101, the whole job sent 1,260 B a row, against 3,470 before and 4,030 in release 0.4.0. That includes a smaller bounded pass. Of its 12,787 partial tasks, 15 overflowed,
and the fetches were 3.5 B a row. The search took the same CPU time as before, with other changes in it.

On 4 million rows of seed 9101, records fell from 86 B on the first pivot to 20 B on the last. 758 of about 930 tasks were partial, 18 of those overflowed, and the fetches were 48 B a row. The first task of each region, and those that found a set for every five rows, cost about 2 B a record; both shares fall with the size of the table.

Each of these mutations failed a test: pruning by a listed pair in two places, taking an open right-hand side for refuted, keeping the screens, a wrong fetched row, a wrong digest, and losing the indexes of moved rows.

## Open

- A task calls each holder that has a listed row, which at full size is nearly all of them. That doubles the messages. Tasks are still sized by whole records, so larger ones should pay.
- **Seed 9104 takes 8% more CPU time**, with a new set for every 15 records. That is about 9 µs for each open pair, and the cause was not profiled. Starting at a set for every 12 rows, and stopping at one for every 4,
  did not help: 567 against 512 s, with nearly the same tasks. A start at 32 rows is the next trial. The 320 million rows of seed 9101 had a set for about every 500 records.
- A cell's blocks all start at once, and so are whole.
- No hard schema, such as seed 73019, was compared with and without partial records.
