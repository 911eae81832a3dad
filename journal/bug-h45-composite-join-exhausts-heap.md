# H45: a composite join exhausted a worker's heap

**Found by** an independent tester of the core.

**How it showed.** A worker of 512 MB and 8 threads joined 1,000,000 Parquet rows on three columns, the first with dictionary values of 1,000 bytes.
After 76 s the job was still running, and the log named `OutOfMemoryError` five times. With the long column last, the join took 1 s.

**Cause.** `KeyReader` copied the leading columns of a key for every row of a split. A split has up to 131,072 rows, and its size counts a dictionary entry once.

**Fix.** `BufferedColumn` stores long values once for each split. Tuples are assembled when the last column is read, about 512 KiB at a time, and `ValueCombiner` checks its memory limit after each such part.
The buffers are still outside the memory pool, like the pages that they copy.

**Rejected.** Checking the size of a run after each part too: runs of long tuples would combine fewer rows than before.

**Test.** All three cases of `KeyReaderTest.boundsAllocationForRepeatedLongValues` failed before the fix, one for each position of the long column. The tester's join completes in 1 s.

**Cost.** Long leading values are hashed once more. A self-join of 10,000,000 rows on three short columns took 2.5 s (2.4–2.8), against 3.4 s (3.0–3.6) before.
These are medians of three alternating runs on a shared machine.
