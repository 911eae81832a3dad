# The next night

## Problem

The nightly table grows by 0.5%, late updates rewrite some files, and each job searched all pairs of rows again. The result must stay that of a cold run.
[The architecture](../docs/architecture.md#the-next-night) has the design, and [Performance](../docs/performance.md#the-next-night) the current figures.

The first design, up to bb408be2, copied the new rows to every worker, and compared them in place with a second engine. On 4 workers it took the search of 1 million
`natural` rows from 58 to 12 CPU seconds, and `planted` on 32 machines from 55 to 42 s (61 to 14 bytes a row). But the copy costs the new rows times the workers, so it turned itself off
for single items above 100 workers, and with `--churn` at 32. It kept 524,288 witnesses, and dropped a large cover silently. It was deleted without a timing beside its successor; on a few workers it shuffled fewer bytes.

## What makes reuse exact

1. **The old rows are a sub-multiset of last night's.** A shard with the same checksum has the same rows, as the encoding already assumes. Any other row is old only if all its codes equal those
   of a removed row, and each removed row matches once. Equal codes mean equal values only if one encoding extends the other; otherwise nothing is reused.
2. So every pair of old rows was searched, and the earlier cover refutes whatever it refutes.
3. **A set is valid if two of tonight's rows give it.** That holds if no row was deleted, or if no deleted row has the digest of either row of a witness. Here a hash only proves rows different.
   A collision loses a set, and so does a missing witness.
4. A pair of old rows can thus add only what a *lost* set refutes and no valid one does. Each check and each branch of a plan decides that by itself.

Filters of keys likewise only prove absence. Two covers are incomplete. That of `--keys-only` says nothing about dependencies, so those of level 1 are checked on all rows. That of
`--max-lhs` says nothing about long probes, from which short candidates may be derived; with any lost set it only seeds the search.

## Old rows by content

| Option | Verdict |
|---|---|
| A stored digest of each row | Not built. A collision would hide a new row, and a cold run would write 16 bytes a row. |
| Compare a rewritten file with its predecessor on one worker | Not built. Compactions and lake tables move rows between workers. |
| Shuffle the codes of the removed and the added shards | Chosen. The earlier snapshot's cache has them, so a cold run pays nothing. At 16 million rows, of which 1 million were rewritten, loading the baseline took 4.1 s against 1.0 s without deletions. |

Two mistakes were found by counting the changed rows exactly in a test. A row's id had room only for tonight's shard indexes, so a removed shard's overflowed into the flag, which gave wrong items; the
older property test had missed it. And the encoding grew from the newest version that a surviving file had, so compacting last night's new files made the codes incomparable.

## Witnesses

| Option | Verdict |
|---|---|
| The pair of shards | Not built. Rewriting 5% of the files loses 10% of the sets. |
| A row id in each wide record | Not built. About 6% more bytes in a cold run, and a rewritten file still loses its witnesses. |
| Digests of the rows; the driver fetches the rows and compares them again (bb408be2) | About 8 KB of the driver's memory for each witness |
| Digests, logged by the reducers; the driver tests them against the deleted rows (af29567d) | 0.7 CPU seconds and 24 MB for each million witnesses, every night |
| The same, tested by each worker; only their sets go to the driver, and only after deletions | Chosen |

A digest covers the columns that no other column determines, because every wide record has those. Saving 3.75 million sets took 0.07 s of a 194 s job, and digests and pages are at most 1.4% of a cold run's
CPU samples. On 16 reducers the logs had about ten witnesses for each set of the cover. They are never compacted, until a fresh encoding voids them.

## The new pairs

CPU seconds of the search by regions: `natural` seed 1, 400,000 rows, 4 workers in one process, single runs on a loaded machine. All three results of each row were equal. Listing the items adds 32 s to each figure.

| Night | Cold | From the cover, all pairs | Only new pairs | Gain over the cover |
|---|---|---|---|---|
| 1 | 71 | 51 | 14 | 3.7x |
| 2 | 68 | 51 | 12 | 4.1x |
| 1, `--churn` | 70 | 52 | 37 | 1.4x |
| 2, `--churn` | 71 | 50 | 38 | 1.3x |

The part was to be deleted unless it gained 2x. It does in the search without deletions, though only 1.8x with the listing, and it stays.
The costs that choose between pairing, screening and splitting were varied by factors of 2 to 4, as were the group sizes. None moved the time by more than the noise of 10%.

**Heavy values.** Four workers hid the main cost. On 16 machines, the first version took 199 s against a cold run's 198 s, since both made over 500 wide shuffles, nearly all for the branches of heavy values.
Spreading a heavy value's old rows, with its new rows on every reducer, left 34 shuffles and 71 s. This is the first design's copy again, but only for one value, and only while it fits.

**Lost sets.** `--churn` deletes 0.05% of the rows and so loses 0.12% of the sets: 833 of 709,000 above, and 4,563 of 3.75 million on the cluster. Every pivot has some, so no sender filters, and
heavy values are split again (583 shuffles). We had hoped that each lost set would reopen about one path of the plan, and that few nodes would be on one. The counted work is 60% of a cold run's at the first size and 82% at the second,
so the gain probably vanishes at full size. Avoiding that would need a second witness or the next smaller sets of each set, which a cold run would have to search for.

## Why filters stop scaling

A filter of the new keys has 0.5% of the table's rows, which at 200 workers is as many as a worker has. At 10 bits a key it then costs 1.25 bytes a row, against about 3 for a whole narrow shuffle, and at 1,000 workers it costs more.
Keys with a code above all old ones need no entry, which covers ids, timestamps and new texts at any size. Keys of amounts and of existing customers remain.

| `planted`, bytes a row | Encode | Seed | Search | Rank | Total |
|---|---|---|---|---|---|
| 200 workers, cold | 42.4 | 9.2 | 25.2 | 67.5 | 144 |
| 200 workers, night 1 | 2.8 | 2.7 | 7.8 | 13.9 | 27 |
| 1,000 workers, cold | 35.6 | 24.6 | 50.2 | 103.1 | 214 |
| 1,000 workers, night 1 | 5.4 | 9.5 | 25.0 | 91.4 | 131 |

The goal of a tenth is missed. It would need an index of each check's old keys that stays partitioned over the workers from night to night. That was not built: the checks differ between nights, and a cold run would have to write it.
The ranking weighs this much only because workers with few rows can afford about 60 exact counts.

## The same bytes

The items were equal at once, but the files were not. Four things depended on the path of the search or on the encoding:

- The order of a pivot's items followed the order of the cover. They are now sorted when stored. A first version sorted them in place at the end,
  while another thread could still be writing them as an interim result.
- The ranking took exact counts from whichever checks had run. It now chooses what to count from the sample alone. The baseline keeps the counts of
  single columns, and a probe adds the new values that no worker's old rows have.
- The sample depended on chunk boundaries.
- A small table was sampled after its rows had been gathered, in the order of their arrival.

Two differences remain possible, in statistics and column order, never in items. With `--keys-only`, dependencies that were verified on the way break ties
between columns. And a composite LHS is counted exactly only if its codes fit 64 bits, which a grown dictionary may change.

## Left

- If every file is rewritten, the encoding is fresh and nothing is reused.
- The items are listed again from the whole cover, which is half of a night without deletions.
- Maximal witnesses have no digests, so their sets are lost with the first deleted row.
- Of an unchanged plain file in S3, the schema is still read, and of a large one the footer. Local files of lake tables have only a modification time, and are checksummed.
