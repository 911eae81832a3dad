# K53: `user add` once got no response (fixed earlier, not repeated)

**Found by** one CI run, which lost the Python suite to it.

**Cause**, as c667756c inferred it. The client abandons an attempt on a coordinator that takes over 750 ms and is not the leader. It repeated every request but `user add`, whose token the server chose.
That commit lets the client choose the token, and repeats the request.

**Checked.** The commit removed the only branch of `ApiClient` that gave up after one attempt with an unknown outcome, so any lost response is now retried, whatever lost it. Two tests
cover the halves, and pass: `ApiClientTest.addsAUserWithTheSameTokenAfterALostResponse` closes the first connection without a response, and
`UserIsolationTest.repeatsTheAdditionOfAUserOnlyWithItsOwnToken` repeats the request on a cluster. Why the response was lost in that run remains unproven. Nothing was changed.

Each of the two tests also passed 200 of 200 runs, at a load average of about 100 on 32 cores.
