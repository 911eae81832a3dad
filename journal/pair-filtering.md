# Filtering row pairs

## Problem

Refining stripped partitions down the candidate trie visits each row of the dense table thousands of times. Most visits only show
that a pair of rows agrees on too few columns.

## Design

Each column has a weight, the surprise of two rows agreeing on it. A pair can refute a subtree only if its equal columns weigh as
much as the subtree's lightest candidate. The scan keeps a bitset of 64 rows for each value of a column, and adds the weights
bit-sliced, in loops that the compiler vectorizes. Pairs as a list, one agree set each, are the method `COMPARE`. A cost model picks
among these and refinement for each group, and `ValidationLimits.Method` forces one.

The incubating Vector API was rejected without a trial: it prints a warning at every start, and is very slow until C2 has compiled it.

## What the counters showed

Dense, 1 million rows. Operations a row, which do not depend on the machine's load:

| Step | Rows refined | Pairs compared | Pairs scanned | Survivors |
|---|---|---|---|---|
| Weights alone | 2,297 | 580 | 942 | 250 |
| With anomalies | 953 | 251 | 4,623 | 130 |
| With anomaly rates weighted by pairs, and slices of the first wave | 610 | 159 | 6,966 | 81 |

**Anomalies.** The scan was hardly used at first. The lightest candidates weighed 20 bits where the typical one weighed 34, and all
of them had the line or order status as their right-hand side, which other columns nearly determine. Counting the violation of such
an approximate dependency as a weight restores the threshold.

**Slices.** Candidates that are false, but not yet refuted, also lower the threshold. Validating 1/64 and then 7/64 of the partitions
first raised the lightest class from 24 to 32 bits under the pivot `l_quantity`. By itself, on one 4-core VM, validation went from
15.4 to 12.0 s and enumeration from 1.7 to 3.5 s. One slice of 1/12 was no better.

**Micro-optimizations** (a branch-free counting sort; comparing only the first words of a record for the weight test) were measured
only together with the slices: the search went from 64-100 to 53-81 CPU seconds over eight VMs.

**Constants.** Halving or doubling any one constant of the cost model changed the time by less than the difference between two runs.
Our first estimates of the cost of each operation were 2 to 3 times too low.

## Lists against bitsets

Seconds of validation in `keymine profile` with `-Dkeymine.validationMethod=NAME`, alternately, on 8 cores of a busy 32-core AMD EPYC
VM. All runs of a table had the same result checksum. A forced pair method applies to groups of up to 4,096 rows. `TRIE` chooses among
the first three, and the default `CHEAPEST` may also use [joins](join-validation.md).

| Table | `COMPARE` (lists) | `SCAN` (bitsets) | `REFINE` | `TRIE` | `CHEAPEST` |
|---|---|---|---|---|---|
| `dense-10k` | 0.44, 0.42, 0.41 | 0.30, 0.29, 0.31 | 0.37, 0.46, 0.40 | 0.29, 0.36, 0.30 | 0.31, 0.28, 0.30 |
| `dense-30k` | 1.02, 1.09, 0.98 | 0.64, 0.55, 0.53 | 0.80, 0.84, 0.76 | 0.46, 0.40, 0.44 | 0.48, 0.41, 0.48 |
| `random-100k`, Zipf | 1.26, 1.16, 1.30 | 0.23, 0.23, 0.19 | 0.27, 0.26, 0.24 | 0.22, 0.22, 0.24 | 0.17, 0.20, 0.19 |
| nycflights13 flights | 4.93, 4.93, 5.04 | 1.57, 1.43, 1.58 | 0.57, 0.60, 0.61 | 0.49, 0.54, 0.57 | 0.46, 0.50, 0.60 |
| adult | 0.10, 0.11, 0.12 | 0.10, 0.13, 0.13 | 0.11, 0.14, 0.09 | 0.17, 0.15, 0.16 | 0.14, 0.12, 0.13 |
| scms-shipments | 1.54, 1.73, 1.34 | 1.19, 1.23, 1.60 | 0.23, 0.18, 0.23 | 0.26, 0.25, 0.25 | 0.31, 0.27, 0.30 |
| uniprot-60 | 0.92, 0.97, 0.88 | 0.89, 1.06, 0.98 | 0.95, 1.08, 1.02 | 0.76, 0.77, 0.77 | 0.81, 0.72, 0.70 |
| flight, 109 columns | 0.19, 0.20, 0.20 | 0.22, 0.21, 0.21 | 0.23, 0.18, 0.18 | 0.19, 0.16, 0.18 | 0.19, 0.18, 0.19 |

Bitsets beat lists by 1.4 to 5.5 times on the first four tables, and tie on the others. Both lose to refinement where columns are
correlated, as in flights and scms-shipments. The automatic choice is within 0.1 s of the best everywhere, so it stays the default.

## Few rows and many candidates

`uniprot-223` has 1,000 rows, and a task forked only after a fixed number of pairs, although one search of its trie takes far longer
than estimated. A task now forks after 4 ms, and from then on hands the trie searches of its current group to other threads in
batches. With that and the [enumerator's](enumeration.md) forks, `--max-lhs 4` went from 55 s (over 70 s in another run) to 19 s, and validation with
`--max-lhs 3` from 2.7 to 1.2 s (single runs).
