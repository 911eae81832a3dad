# X118: concurrent downloads of a listing with long values were cut off, without a log entry

**Found by** an independent tester of the core: with a leader of 300 MB and values of 6 MB, 9 of 16 downloads as CSV ended early.

**Cause.** CSV, JSON and SQL hold several copies of a row, and reserved nothing. The handler logged only status 500, and a lack of heap is 503.

**Fix.** At its first row above 256 KiB, a download measures the listing's longest row, and reserves 12 times that from `ResultMemory`. The handler logs every lack of heap, and every failure of its own after a response has begun.

**Rejected.** A scan before each download: it would slow all listings. The longest row in the header: stored listings lack it. A reservation that grows with the buffer: the waiting downloads would each hold a half-grown one.

**Test.** `LongRowDownloadTest`, which ran out of heap before.

**Cost.** A listing with such a row is read once more. A download that waits for 20 s gets 429, or is cut off if its response has begun.
