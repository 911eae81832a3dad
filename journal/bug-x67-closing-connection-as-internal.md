# X67: an exiting coordinator answered with status 500

**Found by** an independent tester of the cluster, once in 45,709 recorded requests. It was not reproduced on processes.

**How it showed.** `GET /jobs/ID` got 500 `internal`, with the message `org.eclipse.jetty.io.EofException`.

**Cause.** Jetty throws that exception for a connection that is closing. `ErrorResponse` treated it like any unknown failure.

**Fix.** It gives 503 `unavailable`, which clients retry.

**Test.** `ErrorResponseTest.asksForARetryIfTheConnectionIsClosing` failed before the fix. It covers the mapping, and not the race.

**Cost.** None.
