# The kernel as a module, and replayed pivots

## Problem

The search of a reducer takes most of a large job's CPU time, but a change to it could only be timed by a whole job: 853 CPU seconds for the 2 million rows below.
Its loops were chosen by a static field, so the test against all pairs of rows ran whichever kernel the process happened to have. Its task was a part of a network request.

## The module

`keymine-kernel` has the region search and the check of listed candidates, and depends on `common` and `lattice`. `RegionRound.searchPartitions` takes a `RoundTask` and any subset of
a reducer's partitions, and returns the new agree sets and the finished partitions.

| Question | Choice | Reason |
|---|---|---|
| Pass a `SearchKernel` or its selector to a round | The selector | The vector code is compiled in the background, and a long round must change to it midway, as before. |
| One selector for each process or worker | Each worker, in `WorkerContext` | A process has one worker except in tests. Those now rarely reach the work that loads the vector code, so `SearchKernelTest` runs it explicitly. |
| The check of listed candidates behind `SearchKernel` | Not yet | It moved, but keeps its own scalar comparison, which tests only the low bits of some fields. |

## Recording and replay

The recorder wraps the transport of workers in one process, so the product has no hook for it. It reads a round's partitions when the reply arrives, and keeps those that the round finished.

The found sets depend on the order of the search, so a replay cannot compare them as a list. It tests that each side's sets refute nothing in the region that the other side's and the task's leave open.
A job's reply also has the sets of the partitions that were not kept, so the recorder searches the kept ones again for the expected sets.

All figures are for `natural` seed 8101 with 2 million rows, 2 reducers and 1/16 of the partitions, on one thread of a Xeon with AVX-512. Other builds and tests ran on the same machine, at a load of 20 to 54 on 32 logical cores.

| Replay | Operations a row | Scalar, µs a row | Vector, µs a row | Ratio |
|---|---|---|---|---|
| One pivot, 138,651 rows; 3 forks of 5 iterations | 374 | 42.7 (39.2-56.6) | 19.9 (17.6-45.5) | 2.1 |
| All 31 recorded pivots, 4.4 million rows; 2 iterations | 308 | 22.7 (21.4-24.0) | 12.0 (11.7-12.4) | 1.9 |

**Noise.** The medians of the three forks were 42.9, 42.7 and 42.0 µs for scalar code, and 19.9, 17.8 and 24.8 for vector code. The last fork was still getting faster after three warm-up iterations, and had the 45.5.
On such a machine, a difference under 20% needs several forks. The operations of the two kernels differ by 0.1% or less. One fork of that pivot takes about 25 s with vector code.

**Prediction.** The one pivot had 374.5 operations a row in the job and 374.1 in the replay. For all pivots, the job had 237 and the replay 308. The likely cause is that 1/16 of a skewed pivot's partitions is not 1/16 of its rows:
the pivots kept 0 to 332,000 rows instead of 125,000, and a large partition has more work for each row. So use a larger fraction for pivots with few values.
The vector replay's 12.0 µs times the job's 64 million pivot rows is 771 CPU seconds; its 39 ns an operation times the job's 15.2 billion operations is 594. The job's search took 853, with its shuffles and the enumeration, which a replay lacks.
Whether a ratio between two kernels carries over to a whole job was not measured.

## One splitter

`NewRowSplitter` (238 lines) split the groups in which only pairs with a new row matter. `GroupSplitter` now does that too: it copies the old rows that share a hash slot with a new one, puts the new rows last,
splits the copy as usual, and lists only the pairs whose later row is new. The replays are of three pivots with `--new-row-share` and the vector kernel. Each figure is the median of the forks' medians, in µs a row, with their range.

| New rows | Second splitter | Policy | Operations a row | Forks of each |
|---|---|---|---|---|
| 0.5%, a night of the warehouse tables | 1.99 (1.74-2.08) | 2.03 (1.90-2.08) | 23.8, 25.1 | 4, side by side |
| 1% | 2.39 (1.98-2.43) | 2.32 (2.15-2.93) | 38.8, 39.4 | 3, alternately |
| 3% | 3.63 (3.43-3.70) | 3.96 (3.65-4.66) | 81.5, 86.0 | 3, alternately |
| 3% again | 4.36 (4.09-4.81) | 4.19 (3.90-5.07) | 81.5, 86.0 | 4, side by side |
| 10% | 6.33 (6.08-6.77) | 6.27 (5.61-7.57) | 156.7, 154.3 | 6, alternately |

No difference exceeds the noise, so the second splitter was deleted; it is last present at 060934d9.

The first version of the policy looked as good at 0.1% and 1%, but took 7.86 µs (6.77-7.87) against 5.77 (4.99-6.36) at 10%, with 176 operations a row. It made a subgroup of every slot with more than 7 rows.
The second splitter did so only for more than 4 *new* rows, since the pairs of a few new rows cost less than a scan and further splits. The policy now has that rule too.
