# Startup time and JVM options

## Problem

`profile` of a tiny table must take under 0.5 s, and runs of a second or two are compared with C++ programs. Without any
tuning the tiny table took 0.9 s. A thousand workers must fit one machine at under 110 MB each.

All figures are from an AMD EPYC VM with Temurin 25.0.3. Profiles ran on 8 pinned cores, alternately, while other work kept
the load at 20-100; the same command varied by 20% or more. Times are medians in seconds, without the check of the
sources that a checkout adds (22 ms).

## A tiny table

| Step | Time |
|---|---|
| No AOT cache | 0.86-0.91 |
| An AOT cache | 0.45-0.53 |
| picocli in the cache, the generators out of it | 0.37-0.41 |
| No search of all jars at startup and exit (final; range 0.33-0.42) | 0.39 |

- **picocli was not in the first cache.** Its class files are version 49, which a cache with linked classes excludes, along
  with our classes that implement its interfaces. The build now compiles its sources into `keymine.jar`.
- **The JVM loads every cached class at startup.** Generating the training data in the trained JVM put the Parquet writer
  into the cache (50 MB instead of 32). For the same reason there is a cache for each role.
- **Two lookups opened all 70 jars**: picocli's for Groovy, and the one for a logger in `System.exit`. Both are gone; the
  gain was within the noise.
- `-XX:ArchiveRelocationMode=0` made no measurable difference in time. It stays because workers then share the cache's pages.
- No effect beyond noise: the collector, `-Xms`, `-Xmx`, native reflection accessors, excluding picocli's converters.
- Picocli's reflection over the annotations took 0.2 of 0.47 s in one traced run. [one-process-speed.md](one-process-speed.md) has its removal.

## Runs of a few seconds

| Option, by itself | lineitem, scale factor 0.1 | dense, 10,000 rows |
|---|---|---|
| No cache, against the cache | 4.55, 2.43 | 3.49, 1.97 |
| The cache without its method profiles | 4.43 | |
| `Tier3DelayOn=1`, against the default (repeated) | 2.26, 2.76; 2.52, 2.33 | 1.72, 1.97; 1.81, 2.15; 1.97, 2.05 |
| C1 only, against tiered | 2.08, 2.76 | 1.90, 1.97 |
| C2 only, against tiered | 2.17, 2.76 | 2.00, 1.97 |
| G1, against Parallel | 2.53, 2.43 | 2.09, 1.97 |
| `FreqInlineSize=120 MaxInlineLevel=9`, against the default | | 1.82, 1.97 |

We expected the cache to help through class loading. On these runs its method profiles are nearly the whole gain: they
halve the CPU time, presumably because eight threads no longer update the same profile counters. C2 itself still uses 26%
and 45% of the CPU time. C1 only and less inlining would win here, but were not adopted, because their cost on long
runs was not measured. Twice the training on the dense table gained nothing clear. Less inlining was adopted later; see
[one-process-speed.md](one-process-speed.md).

On 2 million planted rows (two runs each): 6.3 s by default, 6.5 s with G1, 6.7 s with transparent huge pages, and 5.7 s with
huge pages and `-Xmn256m`, where system time fell from 5.4 to 1.6 s. The first touch of a page is expensive in this VM. A
fixed young generation is wrong for small heaps and was not tried on large tables, so `profile` uses neither. On workers
of 4 cores and 16 GB with 20 million rows each, huge pages with a pre-touched heap of fixed size took the cold job from 153 to 110 s,
and that is the default for a worker with `--bind`.

`-XX:NewRatio=4` is by reasoning: the default old generation, two thirds of the heap, is smaller than the memory pool and the
drivers together.

## Copies of a build

The build is keyed by a checksum of the sources, because a copy may lose modification times. The cache does check the jars'
times, so the launcher sets them to a constant. Compressed pointers are off for every role, so that one cache fits heaps on both
sides of 32 GiB.

## Small workers

100 workers on 18 busy cores, one run each; peak RSS in MiB, of which about 34 are shared pages of the JVM and the cache.
The job is `planted` with 400,000 rows, and its result was exact each time.

| Options | Ready after | Idle | After the job, median / worst | Job |
|---|---|---|---|---|
| 40 MB heap, Serial | 8.6 s | 73 | 116 / 149 | 34 s |
| The same, C1 only, `MALLOC_ARENA_MAX=1` | 7.5 s | 70 | 92 / 105 | 17 s |
| 36 MB heap, also without profile replay (the default for 1,000 workers in 125 GiB) | 6.3 s | 69 | 91 / 100 | 18 s |

A worker uses about 0.55 s of CPU to start.

## A cache of another build

We had assumed that the JVM ignores a cache whose jars have changed. A build that was copied over an installation of the same version failed with `NoSuchMethodError` between two classes of the kernel:
JDK 25.0.3 had loaded some classes from the old cache, although the jars had other sizes. Compatible signatures would have mixed two builds silently. The directory of the caches now has the build's id in its name.
