# W119: files below a hidden directory were omitted without a refusal

**Found by** an independent tester of the connectors. With `north/2027/a.csv` and `_unknown/2027/a.csv`, a key held on 2 of 3 rows. `_other.org/a.csv` did the same.

**Cause.** `DirectoryInspector` entered only `name=value` directories below a hidden one, took a name with a dot for a file, and entered no directory that starts with a dot.
The search for the same mistake found three more: only the directory of the last wildcard was inspected, so `t/*/*.csv` missed `t/_unknown`; a file without an extension never counted; and
the one reported file could lie in a partition that `--where` omits.

**Fix.** A hidden entry is walked to any depth, in every directory where a wildcard applies. A worker reports one file of each type and depth, and the leader compares it with the shards of all workers.
The type is the extension, or else the name without its numbers. A dot directory counts as data only if no shard lies beside it, and its file has the depth of a shard.

**Rejected.** A list of tools alone: editors, backup programs and file servers have too many names. Refusing every dot directory with a CSV file: `.snapshot` and `.history` hold copies of each shard.
So `.late/b.csv` beside `a.csv` is still taken for a tool's, and the manual says so. Three names stay exempt, because their copies can have the depth of the shards.

**Tests.** Six rows of `FileSetTest.refusesAnIncompleteOrDoubledTable`, on a disk, a cluster and S3; `inspectsAHiddenDirectoryWithACycleOfLinks`.

**Cost.** Hidden directories are listed, in S3 a second time. A dot directory is entered only to the depth of the worker's shards. `t/*/*.csv` is now refused beside `t/_temporary`, as it was on several workers.

## Found by a tester of the fix

**A regression: tools' directories refused the table.** An unreadable `.snapshot`, or a dangling `.venv/bin/python`, ended the walk with an error before the leader could decide. A denied directory or a dangling link below a dot directory is now skipped.
Below a `_` directory, a denial is still an error, and so is a dangling link with the depth and name type of one of the table's directories. Other I/O errors still fail the listing.
Tests: `DeniedDirectoryTest` and `FileSetTest.refusesADanglingLinkInAHiddenDirectoryOnlyWithTheNameOfData`. The denial in S3 has no test.

**A hidden file of an equivalent type was omitted:** `_unknown/000000_0.gz`, Athena's ids, and `_unknown.txt` or `_unknown` beside other names. The name type now ignores a compression, and every word from the first number.
Counting `txt` as `csv` was rejected, because it refuses `_notes.txt`. Only the content tells those apart, so the worker compares the first line, or Parquet's magic number, with that of its first shard.
Tests: five rows of `refusesAnIncompleteOrDoubledTable`. The cost is a read of 256 bytes for each type and depth in a hidden entry. Two tests had given `notes.txt` and a checkpoint the table's header, and now give them other content.

**Headers across workers.** The comparison missed a file that is compressed, starts with a dot, lies in a dot directory, or whose worker has no shard. Each worker now reports a hash of its first shard's header, and of each hidden file with rows, and the leader compares them.
That costs each worker one read of 16 KiB for each snapshot; in S3 it happens only beside a hidden file. Tests: `refusesAHiddenFileOfAnotherTypeOnAWorkerWithoutShards`, `FileHeadersTest`, and two rows of `refusesAnIncompleteOrDoubledTable`.

**Xz and zip** were not compared, since the decoder of one takes up to 64 MiB, and the reader of the other needs a local file. The start of a file needs neither: no LZMA2 match reaches before the text, so a dictionary of 16 KiB suffices,
and an archive's first entry can be streamed (`FileHeadersTest.readsTheHeadersOfXzAndZipFiles`).

**Still open** where the name type differs and the file has no header, since rows without one and notes are both lines of text. A dot directory that may not be read shows nothing.
