# W80: an Arrow reader under two names was empty under the second

**Found by** an independent tester of the fix for W70.

**How it showed.** One reader was passed in `tables` as both `origin` and `destination`. The second foreign key, which holds, failed on every row.

**Cause.** Each name was uploaded, and the first upload had consumed the reader.

**Fix.** A call uploads each object once.

**What remains.** A reader that an earlier call has consumed cannot be told from one of an empty table.

**Test.** `test_reads_a_stream_with_two_names_once` failed before the fix.

**Cost.** None.
