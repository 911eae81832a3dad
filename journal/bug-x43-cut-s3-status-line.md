# X43: an S3 response that was cut in its status line or in `Last-Modified` was not retried

**Found by** an independent tester of the connectors; the rest of [X30](bug-x30-cut-s3-header.md). With 15% of the responses cut at random offsets, 198 of 846 runs failed. No row count was wrong.

**Cause.** The SDK throws before the checks of X30 run: its HTTP client for the status -1, and its parser for half a date. The tests of X30 had tried chosen fields, with a mock that cannot cut a header.

**Fix.** `StatusLineCheckingClient` turns an incomplete status line into an `IOException`, and an unparsable date is retried.

**Test.** `CutResponseTest` cuts a HEAD and a GET response at every offset. Both cases failed before the fix. The tester's script passes.

**Cost.** A store that always sends an invalid date fails after the retries. The SDK still logs a warning for the cut date.
