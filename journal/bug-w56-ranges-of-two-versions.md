# W56: the shards of one local lake file came from two versions of it

**Found by** a fixer who followed an untried lead.

**Symptom.** A Delta table has one Parquet file of 186 MB, which becomes two shards. Two workers have copies of equal size, in which two ids are exchanged. The snapshot holds one id twice, and
the job reports no key, although `id` is a key of either copy. A file that is replaced between the scans of its shards has the same effect on one worker.

**Cause.** Each reader compares the file's version before and after its own range. Across ranges, only the size and the row count were compared. An S3 object is pinned by its ETag.

**Fix.** After the scan, `VerifyRanges` has one worker compute the checksums of all ranges of a divided local file, between two readings of its version. Later reads verify each range's checksum, as before.

| Rejected | Because |
|---|---|
| Compare the listed modification time | Equal copies on two workers have different times |
| Compare the footers | Exchanged rows need not change a footer |

**Tests.** `DividedFileTest`; its two refusals failed before the fix. On a cluster of real processes, the case above is now refused.

**Cost.** `snapshot create` and `profile` read each local Delta or Iceberg file above 168 MiB once more, without decoding it. With one file of 642 MB in the page cache, `profile --max-lhs 1` took
7.6 s (6.9 to 8.0) before and 7.7 s (7.2 to 8.1) after, in five alternating runs on 4 cores of an overloaded machine. A table that exceeds the page cache is read from the disk twice; that was not measured.
