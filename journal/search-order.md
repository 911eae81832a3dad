# Search order, and narrow against wide shuffles

## Problem

A wide shuffle of the planted table sends about 115 bytes a row, which is 20 s a pivot at full size. The table has few results, so
most pivots have one or two candidates. The dense table is the opposite: tens of thousands of candidates a pivot.

## Decisions

**Pivots from the least to the most selective**, as designed. The search state is only the negative cover and a level for each
pivot. Items are enumerated from the cover at the end, so a checkpoint holds no items, and is valid under any encoding.

**A narrow shuffle sends a fingerprint of the whole LHS**, not the pivot and a union of columns. It reports only suspect
fingerprints, whose rows are then shuffled whole. The design's mistakes with partial agree sets and merged rows cannot occur,
because a witness always comes from whole, unmerged rows. Records need no row ids, which saves 4 to 5 bytes each: attempt ids and
sequence numbers keep a row from arriving twice. The choice is by estimated bytes, and narrow shuffles stop once they have cost as
much as the wide one. `SearchConfig.ShuffleMode` forces either. 

| Table | Wide shuffles | Narrow checks | Bytes a row, without dictionaries |
|---|---|---|---|
| planted, 20 million rows, one process | 0 | 33 | 126 |
| dense, 100,000 rows | 28 | 65 | 1,409 |

Forced and timed alternately, with three workers of two threads in one process, on a cached encoding. Seconds of three runs, and
bytes a row. There is no network here, so bytes cost more on a cluster than these times show.

| Table | By estimated bytes | Only wide | Only narrow |
|---|---|---|---|
| planted, 2 million rows | 1.41, 1.46, 2.00; 132 | 3.97, 4.20, 5.47; 2,546 | 1.41, 1.46, 1.54; 132 |
| lineitem 0.1 | 0.41, 0.51, 0.51; 214 | 0.41, 0.45, 0.46; 245 | 8.73, 8.84, 8.91; 2,975 |
| flights | 0.70, 0.87, 0.87; 250 | 0.68, 0.84, 0.94; 318 | 7.63, 8.51, 8.91; 5,775 |

**Not built:** the code for values that occur once, and leaving values in place that are confined to one shard. Proving
confinement costs a narrow shuffle, and saves at most one pivot.

## Near-duplicate probes

[The basis search](basis-search.md) has since replaced these probes and the narrow record.

Planted, 2 million rows, one process, single runs on a loaded machine:

| Blocks | Narrow checks | Bytes a row | Search |
|---|---|---|---|
| Two, of the least selective columns, before level 1; then random probes within pivots | 117 | 659 | 10.9 s |
| Selective columns that are determined and determine nothing, after level 1, until a block finds nothing new | 40 | 135 | 1.6 s |

We had guessed that columns with few values rarely differ between near-duplicates. But a block needs twenty of them, and those
include parts of keys, such as a line number. Three attribute columns suffice, and each differs only when it is the right-hand side.

Probing within every pivot cost the dense table 80 shuffles instead of 42 at 100,000 rows, so it is tried only where
near-duplicates were found.

## Enumeration

One MMCS tree serves all right-hand sides. At first every branch carried all of them, so that each LHS was visited once. On
uniprot-60, whose agree sets are large, that forced useless columns on most right-hand sides. Now a branch carries the others only
if its edge refutes a given share of them, and equal left-hand sides are merged afterwards. Seconds of enumeration on 6 loaded cores:

| Share | uniprot-60 | dense, 100,000 rows | flight | horse |
|---|---|---|---|---|
| 0 (always shared) | 6.40 | 0.54 | 0.16 | 0.34 |
| 0.2 | 0.61 | 0.40 | 0.11 | 0.13 |
| 0.4 | 0.94 | 0.47 | 0.10 | 0.10 |
| 0.6 | 0.94 | 0.58 | 0.10 | 0.11 |
| 1 | 0.77 | 0.53 | 0.10 | 0.09 |

Above 0 the differences are within the noise, and we took 0.5. Dropping sets that refute no open right-hand side from the lists
took uniprot-60 from about 10 s to the 6.4 s of the first row.

## Batches and heavy values

A region that outgrew a batch was first split by every further column, which gave mostly empty parts. Together with slices of a
wave, which have far more accidental candidates than the wave, it made property tests on 70 columns time out. A region is now halved by
the column that divides its candidates most evenly, and a slice is abandoned when it overflows. Our first guess, unbounded splits
of heavy values, was not the cause; the bound of 16 splits a pivot stayed.

A small wave of 135 columns still took 500,000 rounds without finishing, because its few rows satisfy millions of candidates. Once
the split batches have held more candidates than the wave has pairs, all pairs are now compared in one round.
