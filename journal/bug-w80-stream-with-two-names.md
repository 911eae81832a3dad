# W80: an Arrow reader under two names was empty under the second

**Found by** an independent tester of the fix for W70.

**How it showed.** One reader was passed in `tables` as both `origin` and `destination`. The second foreign key, which holds, failed on every row.

**Cause.** Each name was uploaded, and the first upload had consumed the reader.

**Fix.** A call uploads each object once.

A reader that an earlier call had consumed was an empty table too. The client now remembers, weakly, each pyarrow reader that has yielded rows, and refuses it (`test_refuses_a_reader_that_an_earlier_call_has_consumed`).

A reader that other code has consumed is refused since [W150](bug-w150-consumed-stream-is-empty.md).

**Test.** `test_reads_a_stream_with_two_names_once` failed before the fix.

**Cost.** None.
