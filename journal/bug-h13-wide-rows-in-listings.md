# H13: listings of wide rows exhausted a worker's or the leader's heap

**Found by** independent testers of rules and listings, and of the clients.

**How it showed.** A listing whose first file had NULL where the second had 30 KB retried the same batch after each `OutOfMemoryError`. On the leader, 16 concurrent reads of 1,000 rows of 100 KB as JSON gave 503.

**Cause.** A batch was sized in rows, from the previous batch or the size of the compressed files, and nothing bounded its bytes. The JSON response was built whole.

**Fix.** A request for rows has a limit in bytes, twice its estimate. The worker counts values as it copies them and drops the last rows beyond the limit (`RowBudget`); the driver asks for them again in the next batch,
which it sizes from what it got. Counting whole rows would not do: one Parquet row group is copied column by column, and can alone exceed the heap. The JSON response is written row by row, as the CSV is.

**Tests.** `LocalListingTest.listsWideRowsThatExceedTheHeap` lists 336 MB in a heap of 256 MB. `RuleJobFilesTest.streamsTheRowsOfAListingAsJson` shows only that the response is streamed and whole; the concurrent reads were repeated on a cluster.

**Cost.** A wrong estimate costs another pass over the file. `format=json` needs HTTP/1.1, as the other formats do.
