# Groups with few partners, and the comparison on real tables

## Problem

On a public register of 528,405 people (40 columns, 7,533 dependencies), Keymine took 8.4 to 9.3 s and FDHits 10.7, of which 8.1 were its CSV reader. The generated
table with identifiers that are unique or NULL behaves alike. Some runs took two or three times as long, with one thread in a screen for most of that time.

All times here are single runs on 4 cores of a machine with a load of 2 to 5 for each core. They vary by 20%, so we judged by the counted work too.

We timed each step of the kernel by the group's size, its method and its partners. Nearly all the time went to groups in which very few rows differ on a right-hand side:

| Groups of the register | Rows | Partners | Time |
|---|---|---|---|
| 20 of over 100,000 rows, paired | 6.0 million | 44 | 1.7 s |
| 24 of that size, scanned before their splits | 8.5 million | 4,846 | 1.1 s |
| 133 splits of those | 54 million | | 1.1 s |
| Subgroups that were scanned and dropped | 24 million | | 1.7 s |
| All steps | | | 12.1 s |

## What we built

| Change | How |
|---|---|
| Combining | A row that is no partner matters only through the columns in which it has some partner's code. `RowCombiner` keeps one row for each such signature, in a direct-mapped cache. It leaves 6 to 21% of the rows, at about 200 ns each. It gives up after an eighth of the rows if it keeps over half |
| A semi-join | A group keeps its partners first. A split takes those that differ on the branch's own right-hand sides, and drops the rows whose code none of them has, as it did for the new rows of the next night |
| The majority code | A large group's NULLs took a radix pass for each 8 bits of the code. One pass now separates them |
| More partners | Up to 8,192 are listed instead of 1,024, if they are an eighth of the group |
| A screen's overrun | At twice its estimate, a screen ends and the group is split. This happened once in about 20 runs |

| Search of 5 million rows with identifiers, without witnesses and checks | CPU seconds | Work, millions |
|---|---|---|
| Before | 141 | 5,995 |
| Combining, the semi-join and the majority code | 119 | 4,491 |
| And more partners | 95 | 3,813 |

| Work in millions, likewise | Before | Semi-join and majority code | And combining |
|---|---|---|---|
| The register | 435 | 408 | 390 |
| The register, without the regions of near rules | 2,122 | | 504, by combining alone |
| 500,000 rows with identifiers | 432 | 392 | 362 |
| 2 million charges | 146 | 169 | 148 |

Two natural warehouse tables of a million rows went from 622 and 801 million to 604 and 781, with CPU times within the noise.

## Wrong guesses

- **That combining would remove most of the register's work.** It removes the chains of large groups below a node, but each of about 40 large nodes still reads all its rows three times: for the constants, the partners and the signatures.
  The rest of the profile is flat, and the JIT compilers take 7 of the job's 29 CPU seconds.
- **Combining before a node's later branches**, once the selective ones no longer count. It hardly ever applied, and was removed.
- **Leaving a task's excluded columns out of the signature.** That is correct for the whole search, but not for a region alone, and saved only 4 to 9% of the work.
- **Partners first.** The search for a subgroup's partners compared its first 16 rows, which were then the parent's partners, and so gave up. It now starts in the middle.
- **Dropping the regions of near rules on a resident table.** The search then took 1.2 to 1.5 times as long, even with combining.

Not built: those regions on the resident rows, which would save six shuffles of the whole table; and a word for each row with its usual and unique columns, which would replace two of the three passes.

## Results

Whole runs, alternately, on the loaded machine. The second column has the changes of [the cost model](cost-model.md#optional-work-on-wide-tables) too.

| Table | Before: seconds, CPU seconds | After |
|---|---|---|
| The register | 10.2 and 10.7; 31.3 and 30.2 | 8.6 and, under a higher load, 18.1; 25.1 and 26.9 |
| 500,000 rows with identifiers | 11.0 and 10.8; 35.7 and 32.6 | 8.5 and 8.8; 27.1 and 27.9 |

[Performance](../docs/performance.md) has the comparison with FDHits. The game weeks and the cities were first run after the last change. We are twice as fast on three of five tables.
On the cities, most of the time of either program is startup and reading. On the register, FDHits searches in 2 s and we in 5.4: about 0.6 s of witnesses, 1 s to plan the near rules with 28 narrow checks in turn, 2 s for their regions and 2 s for the pivots.
On 194,996 matches of the ATP's main tour (49 columns), neither program finished in 40 s.
