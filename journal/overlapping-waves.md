# Overlapping waves, stragglers and checkpoints

Cluster figures are single runs on 32 workers of 4 cores, whose speed varies with their hosts' other tenants.

## Problem

A wave was sent, then reduced, and each step waited for the slowest worker. In the seed and search phases on 200 workers, the
processes used 16 to 22% of their cores. The dense table at 200 million rows used 28%, and took 1,343 s.

`-Dkeymine.trace=true` logs each wave and round. `wait_ms` is the time that the driver waited for the rows, and the gap between
`reducer_mean_ms` and `reduce_ms` is idle reducers:

```
wave streams=1 records=200000000 reducers=32 wait_ms=0 reduce_ms=23683 reducer_mean_ms=8089 reducer_max_ms=14689
```

## Changes

| Change | Effect |
|---|---|
| Send the next wave, also the next pivot's, while one is reduced | Dense, 200 million rows: the first wide shuffle waits 5.9 s for its rows, and the following ones 0. With the bounded memory of validation, which ended the repeated waves, 1,343 -> 268 s. The two were not timed apart |
| Check the candidates of consecutive pivots in one narrow shuffle | Planted, one process: 25 -> 15 sequential waves, and the same bytes. With the overlap, seed and search on 32 workers 42 -> 36 to 38 s, on other machines of the same kind |
| Triple the witness budget with each round, and do not slice a wave of few groups | The four pivots with the fewest values, 52 -> 24 s, together with the hash joins of validation. Rounds that hit the budget 48 -> 32 |
| Send a small table once to the driver's worker | 100,000 x 20 on 32 workers: search 0.7 -> 0.2 s, job 1.24 -> 0.63 s |

At full size, the seed and search phases of planted went from 121 to 74 s, with these changes and the fixed heap size together.

The next pivot is prefetched only if it already has more than 16 candidates, because otherwise it usually takes narrow shuffles. With
a 3 MiB pool, the senders' buffers of two waves did not fit, so small pools keep sequential waves.

Wrong guess: that the dense table would need pilot waves for pivots with few values, since heavy splits multiply shuffles. At 200
million rows those pivots have hardly any candidates, and the job splits at most once. What cost time there was slicing: a reducer
had one or two groups, so each slice kept a few reducers busy for the time of a whole group.

Not built: dropping the fingerprint bits that the reducer's index implies. It would save one byte of eight at 200 workers.

## Stragglers

At first slow reducers only got smaller shares of later waves, which does nothing for the wave in flight, or for a task that never
ends. Replies merged in the tree also hid which reducer was late. Now the tree carries only the candidates, and replies return directly.

A backup takes all of a straggler's buckets to one idle reducer. Spreading them over many would finish sooner, but with one reducer
the partitions stay the same, so the driver's list of finished ones stays valid. In the cluster runs a backup started once, and lost.
The gain on a slow machine is shown only by `StragglerTest`, where the job would never end. A worker with 39% of its CPU stolen
slowed the planted job from 84 to 114 s. That is below the threshold, and it held the only copy of its shard.

## Checkpoints

Checkpoints were saved after each pivot, and the planted table does more than half of its shuffling before the first. Killing the
driver's worker at the end of the seed phase repeated that phase: the job was back at the same wave after 19.5 s. Checkpoints are now
due before every wave, and hold the verified items of the seed phase and the state of the probes. The same kill costs 7 s, of which
the worker was down for 2.
