# X46: a download waited for ever on a connection that was silent before its header

**Found by** an independent tester of the operator's tools; a regression from the fix of [X19](bug-x19-slow-verification-blocks-backup.md).

**How it showed.** A proxy dropped one response, as a firewall does that has lost its state. `backup create` had not ended after 200 s, since `/health` on other connections said that the leader was well.

**Cause.** That answer had replaced the timeout. Status requests, and the Python client, never had one.

**Fix.** In both clients a GET is repeated after 90 s of silence. Each expiry multiplies that time by four, so a slow verification of a backup still ends.

**Other methods** cannot have that timeout. A repeated `snapshot create` joins its scan, but then verifies the files again, so a timeout would repeat every long scan. TCP keepalive would suit them, but `HttpURLConnection` does not expose its socket.

**Failed attempt.** Short requests of every method got the same timeout. An independent tester showed that a grant, repeated 90 s later, then undid a revocation made in between. That is worse than the wait, so it was reverted.

**Tests.** `ScriptedCoordinatorTest.abandonsAConnectionThatIsSilentBeforeItsHeader` and `test_repeats_a_request_whose_connection_is_silent` failed before the fix. The tester's script ends after 91 s.

**Cost.** A backup whose verification takes over 90 s starts it again.

**The fix for them.** Such a request carries a random id, and each probe of `/health` asks whether the coordinator is working on it. After 30 s of "no" since the body was sent, the connection must be silent, however long the request may take.
The command line then ends with status 1 and repeats nothing. The Python client sends only idempotent requests, and repeats it. Interim `102` responses would need no state on the server, but Python's `http.client` takes them for final, and a proxy may drop them.

`ScriptedCoordinatorTest`, `test_transport.py` and `ConcurrentRequestsTest` test the two clients and the server. A coordinator of release 0.4.0 does not answer the question, so its clients wait as before.
