# H48: a join wrote repeated long values once for every few hundred rows

**Found by** a lead from an earlier correction of joins, and reproduced with separate processes.

**Symptom.** A worker of 64 MB and 4 threads joined 2,000,000 Parquet rows with 1,250 distinct tuples of 1 KB. It wrote over 1.3 GB of scratch, and the job was still running after 100 s.

**Cause.** `ValueCombiner` ends a run at about 1 MB, and forgot its values then. Each run repeated nearly all of them, and each wave reads all runs.

**Fix.** `LongValueIndex` keeps the hash and the file offset of each written value of at least 256 bytes, in up to half of the combiner's reservation. A later occurrence is compared with the bytes in the file, and only counted.
The counts become one more record for each value, when the index is full or the combiner ends. That join now writes 15 MB, and completes in 16 and 24 s (two runs on loaded cores).

**Rejected.** Larger runs would need memory for the values themselves, which a small worker lacks. Merging the runs on disk would slow every join of distinct values.

**Test.** `ValueCombinerTest.writesALongValueTwiceAlthoughTheValuesExceedItsMemory` failed before the fix. The other cases check the counts with a full index and with equal hashes.

**Cost.** A self-join of 200,000 nearly distinct values of 400 bytes took 3.7 s (3.6-4.1) in one process, against 2.9 s (2.8-3.0) before. These are medians of three alternating runs on a shared machine.

An independent tester measured a join of 2,000,000 rows with 20,000 repeated values of 300 bytes, on six threads: 8.4 s against 2.9 s before. With 3,000 bytes it took 2.8 s against 4.4 s.
By the code, each comparison reads and verifies a page of 4 KiB under the lock of `ScratchFile`; that was not profiled. The threshold stays, because a higher one would bring the bug back for the values below it.

**Limit.** An index has about 4,500 values on that worker, and ends when its thread turns to another shard. Beyond that, the scratch file still approaches the uncompressed size of the key columns.
