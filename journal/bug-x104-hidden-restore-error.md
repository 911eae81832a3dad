# X104: an error in the middle of a restore read "Cannot reach"

**Found by** an independent tester of the operator's tools, who restored onto a full disk.

**Cause.** The leader answered and closed the connection while the client was still writing. Neither `HttpURLConnection` nor Python's `http.client` reads a response before it has sent the request, so both saw a broken connection, and retried.
Uploads had the same fault. Nothing was logged.

**Fix.** After the error response to an authenticated upload or restore, the coordinator reads and discards the rest of the body, without a thread. A failed restore is logged.

**Rejected.** `java.net.http`, which takes 640 ms longer to [start](api-client.md), and would help no other client. Draining on followers too: a redirect would cost a whole transfer.

**Test.** `ApiClientTest.reportsAnErrorInTheMiddleOfARestore`, which was an expected failure.

**Cost.** The client learns of the error only after it has sent the rest of its file.
