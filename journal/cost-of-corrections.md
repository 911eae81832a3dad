# What the corrections of 0.4.0 cost together

Each bug's file names its own cost, mostly without a time. This one times a cold profile with all of them, against release 0.3.0 (c52483a0). [Earlier figures](earlier-figures.md#release-040-against-030) has the method and the
current figures.

| Build | Has the fixes of H3, H4, H8, H9 | `natural`: 0.3.0, this build | `planted`: 0.3.0, this build |
|---|---|---|---|
| 53626546 | No | 7.70 (7.54-8.05), 8.76 (8.58-8.98) | 8.56 (8.43-8.74), 10.42 (10.19-10.55) |
| 62b87135 | Yes | 7.61 (7.50-8.26), 8.19 (7.88-8.21) | 8.77 (8.56-9.06), 9.61 (9.39-9.85) |
| 307ee3cc | Yes | 9.67 (9.31-9.86), 9.59 (9.50-9.64) | 10.44 (10.33-10.45), 10.96 (10.70-11.27) |
| caeceda5 | Yes | 8.63 (8.47-8.71), 9.92 (9.68-10.04) | 9.50 (9.40-9.66), 11.12 (10.97-11.56) |
| 0e561284 | Yes | 9.30 (9.00-9.45), 8.48 (8.30-8.87) | 10.38 (9.97-10.66), 9.75 (9.43-9.95) |
| a6d29ad6 | Yes, and H28 and H46 | 10.51 (8.87-11.17), 8.10 (7.76-9.71) | 10.83 (10.00-12.48), 9.67 (9.54-12.44) |
| 07e56d3c | Yes, and the rest of H46 | 8.35 (8.09-12.73), 8.55 (8.54-9.30) | 9.30 (9.19-12.97), 9.67 (9.48-10.67) |

Times are seconds, and each row ran on another machine of the same type. The first row's tables were written by a separate copy of the generator, with the same seeds.

The fixes of the search add no time that this comparison can show. The rest was not divided among the fixes; the likeliest cause is [W30](bug-w30-shapes-of-changed-file.md), for which a snapshot reads its largest local shard twice.
Why the ratio varies between the rows was not examined. Build caeceda5 adds the fixes of H32, H36 and W64, which are on a job's path.
No fix after it was meant to save time, so the rows of 0e561284 and a6d29ad6 may show the variation between machines, and not a gain. The host of a6d29ad6 was busy, and so was that of the last row during the first run of 0.3.0.

Not timed: next-night jobs, S3, and the additional sync of each Raft commit.
