# Filtering row pairs

## Problem

Refining stripped partitions down the candidate trie visits each row of the dense table thousands of times. Most visits only show
that a pair of rows agrees on too few columns.

## Design

Each column has a weight, the surprise of two rows agreeing on it. A pair can refute a subtree only if its equal columns weigh as
much as the subtree's lightest candidate. The scan keeps a bitset of 64 rows for each value of a column, and adds the weights
bit-sliced, in loops that the compiler vectorizes. Pairs as a list, one agree set each, are the method `COMPARE`. A cost model picks
among these and refinement for each group, and `ValidationLimits.Method` forces one. They have not been timed against each other
alone.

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

## Left

The target is 40 CPU microseconds a row; the whole process takes about 65. The profile is flat: enumeration, agree sets, refinement,
the trie and the scan take 10 to 15% each. Untried: checking the lightest candidates exactly in bit-sliced form, which would raise the
threshold by about 4 bits, and building the pivot's list of critical sets lazily.
