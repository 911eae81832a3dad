# X19: `backup create` always failed once verifying the results took over 60 s

**Found by** an independent tester of the operator's tools.

**Symptom.** With 700 results on a slow disk, the command ended with "Read timed out" although the leader was healthy. Each retry started the verification again.

**Cause.** The leader verifies every result before the first byte, because the manifest names the lost ones. The client's read timeout for downloads also covered the wait for the header. Any download with a slow start
had the same limit.

**Fix.** A download waits for its header as other requests do: as long as the coordinator's `/health` says that it leads. `TimeoutInputStream` keeps the 60 s for each read of the body.
`HttpURLConnection` has one timeout for both, so the body is read on a virtual thread, whose interrupt closes the socket.

**Rejected.** Sending the manifest last would change the backup's format, and would fix no other download.

**Tests.** `ScriptedCoordinatorTest.waitsForABackupAsLongAsTheLeaderVerifiesIt` failed before. `abandonsABodyThatStalls` passes before and after, and guards the timeout that remains. Each takes a minute.

**Cost.** One handoff between threads for each read of up to 64 KiB; not measured.
