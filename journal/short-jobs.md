# Short jobs against release 0.4.0

## Problem

After [the rules had been made cheaper](cost-of-real-rules.md), 22 of 67 tables still took over 1.1 times as long as in release 0.4.0. On 4 cores, `constants` took 1.35 times as long, `heavy_value` 1.18 and `copies` 1.16.

Times are whole processes on 4 cores of a machine at a load of 40 to 70, alternately, as medians of two or three runs. Differences under 5% are within the noise.

We mapped the samples of `perf` to the tiers of `-XX:+LogCompilation`. In `copies`, with that log:

| Part | CPU seconds of 9.1 |
|---|---|
| C2, of which about half compiles methods that then get under two samples | 2.3 |
| Interpreter and stubs | 1.8 |
| Code from C2 | 1.7 |
| C1 | 1.2 |
| Code from C1 | 1.0 |

So two thirds of such a job are warm-up, and any further code costs three times its compiled time.

## Kept

| Change | Cause | Gain by itself |
|---|---|---|
| The trial of the scoring loop has 3 rows instead of 16 | With over 100 iterations a call, the JIT compiled three loop entries before the method, while three threads scored at a sixth of the speed | Vector scoring starts after 0.65 s instead of 1.15. `heavy_value` 3.29 to 2.97 s |
| The seed's pairs go to columns that vary, and no LHS is tried for a constant | 190 constants left 52 pairs for each other column. Twelve checks then tested keys that the sample refutes, for 0.37 s | With huge pages, `constants` from 1.35 to 1.08 times the release's time |
| Huge pages | Page faults in the collector. [An earlier trial](one-process-speed.md) had a heap of 10 GB, and not the small young generation | 0.95 on four tables, and 0.89 on a join |
| A cache for `profile`, and one for the commands of rules and joins | The JVM loads every cached class, in 0.12 s. The Parquet writer, YAML and the joins were a third of the application's | With the next row: iris 0.44 to 0.38 s, `slow_sensors` 1.33 to 1.21 |
| The Brotli stream is created in a class of its own | The library is too old for the cache, so verifying its caller searched the jars | 0.03 s in the class log |
| No early vector loops under `--max-lhs` | The list of candidates uses none. They had no samples on the freight table | Not timed alone |

## Tried without gain

| Option | Wall time | CPU time |
|---|---|---|
| Blocking compilation in C1, so that no thread interprets while it waits | 1.22 | 0.93 |
| Compute threads at nice 10, so that the compilers go first | 1.00 | 0.95 |
| Tier 2 notifications at 2^15 calls and 2^19 iterations; at 2^17 and 2^20 | 0.99; 1.02 | 0.95; 0.97 |
| Earlier notifications in the interpreter | 0.99 to 1.03 | 1.00 to 1.05 |
| `AOTCompileEagerly` | 1.14 | 1.25 |
| Dropping stale compilations after 5 ms; a young generation of 400 MB | 0.99; 0.98 | 0.99 |
| Screens that cost 6 or 100 times as much, as they do while scoring is scalar | 1.00 | 1.00 |
| C1 only, which long jobs cannot afford | 0.87 | 0.78 |

We had expected the interpreter's time to be a wait for starved compilers. The first two rows refute that: the JVM's time is spread over 2,400 methods.

## Result

[The comparison](../docs/performance.md#against-release-040-on-one-machine) now has 49 tables on a loaded machine. The run of all 67 on an idle one was not repeated.
The rules remain: `copies`, `calendar` and `distinct_rows` take 1.0 to 1.6 more CPU seconds. On `generate planted`, the screen of composite rules has 18% of the samples and their full tests 10%.
