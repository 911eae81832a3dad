# Listings at any size, and the settings of rules

## Problem

A listing reloaded a Parquet column for each cell, so 14,020 of 1.5 million rows had not been listed after 120 s. The driver held 256 bytes for each row of
each violating group, so 40 wrong currencies in groups of 250,000 rows were refused in a heap of 600 MB. A contract had one NULL mode, although
`invoice_id -> customer_id` and `order_id -> invoice_id` need different ones, and `min_rows` passed a table that had lost a quarter of its rows.

## Decisions

**Conditions as columns.** Codes have no order, so a `where` must read values. Filtering the shards would break the check that every shuffle saw all
rows, and a filter in each shuffle plan would touch every sender. A further column in which each excluded row has a code of its own needs
neither, and expresses all three NULL modes too. The encoding's id names it, so a worker that has lost its masks fails instead of counting
unfiltered rows. The cost is that excluded rows still pass through the fingerprint check.

**Groups to the workers, positions to the driver.** Shuffling row ids would let reducers choose the kept rows, but a heavy group would still need a scan.
One mechanism serves both: the groups go to the workers in parts. A strict majority is known from the counts, so workers omit it. A tie is not,
but then the group is at most twice its minority.

**The previous snapshot is the last accepted one.** In the test week, night 4 loses 25% of the rows. Compared with it, the repaired night 5 grows by 34%,
and a loss that lasted would pass.

**`--keep-by` refuses ambiguous text.** As text, `9` follows `10` and `02/01/2027` follows `01/03/2027`, and the wrong row would be deleted.

## Measurements

CPU seconds of the whole process that lists the 14,020 rows as Parquet. The load average was 20 to 140, and equal runs differed by up to 30%, so only
figures in one row can be compared.

| Change | Before | After | Runs |
|---|---|---|---|
| Copy a column at a time, on all threads | over 116 | 14.8 | 1 |
| Encode only the rule's columns, with the JVM options of `profile` | 14.8 | 10.7 | 1 |
| Train the startup cache on a listing | 10.7 | 6.2 | 1, 3 |
| No dictionaries in the output (43% larger with Snappy; 22% smaller with Zstandard) | 6.0 | 5.2 | 3 |
| Copy from blocks of 4,096 rows | 4.9 | 4.5 | 5 |
| Zstandard through JNI, not `java.lang.foreign` (on 100,000 rows) | 2.1 | 1.7 | 5 |
| Not kept: no statistics in the output | 5.2 | 5.1 | 3 |
| Not kept: a young generation of 512 MB, in huge pages | 7.2 | 8.0 | 7 |
| Not kept, since long runs need C2: only C1 (wall time 2.06 to 1.78 s) | 7.2 | 4.9 | 7 |

A sort by comparisons took a third of the samples of a listing of 5 million rows. Sorting words in runs of 32 MiB halved the pauses of the collector,
but changed the CPU time only from 68 to 65 s, in one run each.

On the five nights of `workloads/freight_nights.py`, the nightly script exits with 0, 0, 4, 4 and 0. The generated contract was given a `row_count_change`,
and `severity: warn` on the three rules about rates and payment terms, by a model that had read the generator. The commands in the alert of night 3
list all 665 duplicated or damaged rows, and one intact row. Removing the 300 rows that `--keep-by` marks gives the table of DuckDB's `QUALIFY row_number()`.

## From five to four times DuckDB's time

A profile showed `replaceNulls` and `tryDivideAll` at 60 ns for each row of the one encoded column. The first guess was cold code, but the compilation log had
them in C2 within 20 ms. They were processing the other 54 columns, which the encoder staged and mapped as NULLs, row by row.

Each line is one series on 4 cores, alternating with DuckDB. The load of the other cores changed both times by 30%, so the ratio is the better guide.

| Build | Seconds | DuckDB | Ratio | Runs |
|---|---|---|---|---|
| Before | 2.46, 1.99 | 0.46, 0.37 | 5.3, 5.4 | 5, 5 |
| NULL columns in constant time; one count instead of two if all groups fit the driver | 1.83 | 0.35 | 5.2 | 7 |
| And one task for each column of the output | 1.68, 1.74 | 0.35, 0.37 | 4.8, 4.7 | 7, 5 |
| And batches of 1 MiB instead of 4, no statistics, and the writer's classes initialized during the job | 1.29, 1.51 | 0.34, 0.38 | 3.8, 4.0 | 7, 9 |

Changes that share a line were not timed apart. Huge pages (2.74 against 2.46), more compiler threads (2.55) and rarer counter notifications (2.55) did not help.
The compilers still take a third of the CPU time.

**No fixed limit on a cluster.** Delivery and replication already streamed, so the limit of 2 GiB only protected the disks. It is now a third of the driver's free
space, which still refuses a hopeless listing from its counts, before any value is read.

## A listing of 3.7 million rows

Deduplication lists millions of rows. Release 0.4.0 took 33.2 s (32.8-37.9) and 53 CPU seconds for 3.7 million of 5 million Parquet rows with 20 columns, on 3 cores of a loaded machine. DuckDB took 3.3 s.
The stored listing has 1.07 GB. The steps below are cumulative, one or two runs each, and equal runs differed by up to 15%.

| Step | Seconds | CPU seconds |
|---|---|---|
| Sort runs in one array, on a compute thread. Workers copy values without an object for each. The client encodes Parquet pages itself, from blocks of rows, in parallel | 17.4 | 33 |
| Workers copy a column in one loop and reply with blocks. One batch is read while the one before is sorted. A pipe replaces the temporary file. No `ByteBuffer` or stream lock for a record | 13.5 | 30 |
| `ChecksumCache`: the six later passes over the file verify only the blocks that they decode | 13.4 | 31 |
| One Zstandard context and page buffer for a block, blocks of 1 MiB, and a larger listing in the training of the startup cache | 12.1 | 28 |
| Not kept, since the options are shared with small profiles: huge pages; and also a young generation of 1.5 GB | 11.4; 10.9 | 26 |

The checksum had 9% of the samples, so the cache was expected to save 2 s. It removed those samples, and that one run showed no gain.
The CRCs alone would miss an edit with a probability of 2^-32 for each block, so the key also has the inode's change time, which no program can reset.

The final series has 13.5 s (11.8-14.8), 4.1 times DuckDB's time, or 3.2 times if DuckDB orders its rows by group too. The target was 3. Schema and rows equal those of 0.4.0, and the file has 123 MB instead of 126.

| Phase of a run of 11.5 s | Seconds | Busy cores of 3 |
|---|---|---|
| Start, scan, encode, count | 2.0 | 2.3 |
| Find the groups' rows, sort them, choose the rows to keep | 2.5 | 1.7 |
| Read the values, sort the runs | 3.5 | 2.7 |
| Merge, encode, compress | 3.5 | 2.7 |

The profile is flat: the JVM's compilers and collector have 15%, the kernel 12%, Zstandard 11%, and no Java method over 4%. Each byte is copied about 16 times between the decoded column and the page,
in rows of 290 bytes of which 80 are lengths. The next step is to keep the values in columns, with their dictionaries, from the workers to the pages, which needs a new version of the stored listing.

**Merging ahead did not help.** For 1.7 of 9 s, only the driver's thread runs: it merges the groups' rows twice and chooses those to keep. We merged batches of 1 MiB on a compute thread while it read the one before.
The listing took 8.96 s against 8.95, with 5% more CPU time, and the driver's thread stayed busy, presumably on records from another core's cache. That was removed. Huge pages changed nothing either (8.86 s without).

## Not solved

- Stored listings are not compressed: 680 bytes a row for a table of 60 in Parquet.
- One CSV file is read again on one thread, because a split does not know its first row. Through the API, a check or a listing of CSV is 2.5 times slower than of Parquet.
- All values still pass through the driver, which merges them on one thread, and `--limit` still sorts the positions of all groups.
- Lists and maps are omitted from listings.
