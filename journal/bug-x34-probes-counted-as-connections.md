# X34: two faults of the test harness that show only under load

**Found by** full test runs on a machine with a load average over 100.

| Failure | Cause | Fix |
|---|---|---|
| `SocketTransportTest.keepsConnectionAfterCancellingPartialMessage` counted two connections | After 400 ms of silence the client probes its peer on a new connection, and the proxy counted that as a reconnection. A stall of 700 ms in the proxy reproduced it in both cases of the test | The proxy omits connections whose first byte is a probe. The assertions are unchanged, and passed with that stall |
| A coordinator of `TestCluster` got "Address already in use" | Its port came from a socket that had been closed, and the system could give it to any other | `Ports` hands out ports below the ephemeral range, and locks each against other test processes |
