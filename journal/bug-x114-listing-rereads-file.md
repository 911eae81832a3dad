# X114: a listing parsed its file again for each small batch

**Found by** an independent tester of the clients.

**How it showed.** Listings of long rows took time quadratic in the file's size, and one of 180 rows from 44 MB of `.csv.xz` in S3 exceeded its timeout of 100 s.

**Cause.** `ValueJoiner` asked for as many values as fit the driver's memory, about 1.3 MB with a heap of 384 MB, and each request passes over its whole file to verify the checksum.

**Fix.** For CSV, a batch has up to 64 times as many values. The worker writes those that exceed the reply to a scratch file (`RowSpool`), from which the driver reads pages.
The spool is only an optimization: rows that the disk refuses, or whose spool is lost, join the next batch, which then uses no spool.

| Table, on a worker of 384 MB | Bytes read as a multiple of the file, before | After |
|---|---:|---:|
| 30 rows of 1 MB | 32 | 5 |
| 60 rows of 1 MB | 62 | 5 |
| 60,000 rows of 1 KB | 48 | 7 |

The first figures are the tester's; the second include the scratch files, and were equal in two runs.

**Rejected.** Seeking to the rows skips the checksum, and cannot work in a compressed file. A first version always put a shard's first row into the reply, for progress; a batch over many shards of long rows then exceeded the driver's memory.

**What remains.** A batch still has at most one row for each 96 bytes of its memory, about 13,000 at 384 MB, so short rows gain less. Parquet is read as before, since it is copied a column at a time.

**Tests.** `LongRowTest.readsEachFileOnceForAListing`, `readsTheRowsOfALostSpoolAgain` and `listsRowsIfEverySpoolIsLost`.

**Cost.** A listing of 300,000 short rows of `lineitem` in six CSV files gave the same bytes as release 0.5.0, in about the same CPU time: 7.5-9.6 s against 8.3-9.9 s with a heap of 4 GB,
and 8.5-10.0 s against 8.3-9.6 s with 384 MB (three alternating runs each, on loaded cores). The workers of a listing need scratch space outside `--cache-size`, about 128 times the memory of a batch and at most the size of the listed values.
