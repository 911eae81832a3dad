# H80: a listing of long values exhausted a small worker

**Found by** an independent tester of the core.

**How it showed.** Six CSV files had twelve values of 15 MB. Their profile completed on two workers of 256 MB, and their listing failed with "Java heap space".

**Causes.** The lookups of rows read all files at once, without the limiter of large rows. The merge of `ExternalSorter` also held the current record of every run twice, and a long row is a run of its own, so it held the whole listing.

**Fix.** `ReadRow` takes a permit of a `LargeRowLimiter`. The merge keeps only the start of a record that exceeds its buffer, and reads the rest when it returns that record, or if two starts are equal.
The spools of [X114](bug-x114-listing-rereads-file.md) let the driver fetch such rows one at a time.

**What remains.** The scans of joins and of conditions still bypass the limiter. A join shares its permits for splits among its files, so waiting for the limiter with one of them could deadlock.

**Test.** `ExternalSorterTest.mergesLongRecordsThatExceedTheHeapTogether`. Only the tester's script covers the permit.

**Cost.** A worker of 256 MB looks up the rows of one such file at a time.
