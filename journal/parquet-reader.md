# Parquet reader

## Problem

A worker must decode one file on all its cores, inside its fair scheduler and a small heap, and the checksum must cover
the bytes that are decoded.

## Library

Hardwood needs no Hadoop classes. Its public readers decode on their own threads and prefetch, and opening 60 columns
at once had overflowed a 256 MB heap in the library survey. So Keymine walks the page headers itself and calls Hardwood's
page decoder on the calling thread. The cost is a dependency on its `internal` packages: the version is pinned, and the
comparison with DuckDB guards an upgrade.

A split is a range of at most 49,152 rows within a row group. Its columns are decoded one at a time, on request.

## Sharing pages between splits

DuckDB writes pages that span several splits. The test file is 500,000 rows of planted, 60 columns, 90 MB with Snappy,
read by one thread on two pinned cores of a busy shared VM.

| A decoded page is held by | Default heap, warm | 48 MB heap |
|---|---|---|
| A soft reference | 0.97-1.95 s | 47-55 s |
| A weak reference (kept) | 0.78-1.05 s | 6.1 s |

Soft references were the first guess. They are cleared only when the heap is nearly full, so a small heap spent its time
collecting. A weak reference costs a second decode if a collection falls between two splits. Sizing splits by the largest
column instead of the whole row group did not change the 48 MB time (6.1 s); it was kept because it describes the memory in use.

That is about 30 million values a second on one core, half the rate of the CSV reader on the same rows or less. In a profile, a third
of the samples copy strings into the batch, and 13% copy byte arrays, which the library allocates for each plain value. The next step would be to pass
dictionary indexes to the encoder, which Hardwood 1.0.1 does not expose.

## Checksum

Pages are read in row order, not file order, and a row group can be larger than the heap. `VerifiedFile` records a CRC-32C
for each 16 KiB block at its first read and compares every later read with it, whether that read is the sequential checksum
or a page. The sequential part ran at 1.5 to 2.8 GB/s warm.

## Found by the tests

- One changed footer byte made the library report a valid file with no rows. A file with data but no row groups is now refused.
- DuckDB 2.0 cannot read the fixed-length columns of `byte_stream_split_extended`. They are compared with their plain copies.
- The last value of `int96_from_spark` overflowed in its writer. Keymine decodes the stored day and nanoseconds literally, and
  DuckDB returns another value.
