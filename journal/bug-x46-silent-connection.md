# X46: a download waited for ever on a connection that was silent before its header

**Found by** an independent tester of the operator's tools; a regression from the fix of [X19](bug-x19-slow-verification-blocks-backup.md).

**How it showed.** A proxy dropped one response, as a firewall does that has lost its state. `backup create` had not ended after 200 s, since `/health` on other connections said that the leader was well.

**Cause.** That answer had replaced the timeout. Status requests, and the Python client, never had one.

**Fix.** In both clients a request is repeated after 90 s of silence. Each expiry multiplies that time by four, so a slow verification of a backup still ends.

**Not changed.** The creation of a snapshot, an upload, `explain` and a restore have no timeout. The first fix exempted every method but GET, although the other requests are short, and are repeated after a lost connection anyway. A repeated `snapshot create` joins its scan, but then verifies the files again, so a timeout would repeat every long scan. TCP keepalive would suit them, but `HttpURLConnection` does not expose its socket.

**Tests.** `ScriptedCoordinatorTest.abandonsAConnectionThatIsSilentBeforeItsHeader`, `repeatsADeletionWhoseConnectionIsSilent` and `test_repeats_a_request_whose_connection_is_silent` failed before the fix. The tester's script ends after 91 s.

**Cost.** A backup whose verification takes over 90 s starts it again.
