# X91: a retry failed although its request had succeeded

**Found by** independent testers of histories and of the connectors, with a proxy that closes the connection in place of the response.

**Symptoms.** Every deletion exited with 2, and `prune` omitted what it had deleted. `snapshot create` was refused if its Delta table had had a commit. The new tests found more: a retry revoked a later user of the same name,
undid a later `series set`, gave a removed reader access again, and re-created a deleted snapshot; `user rotate` of one's own token ended with 401.

**Cause.** The leader could not tell a retry from a new request, so the client guessed: a 404 after a `DELETE` of unknown outcome was success. `HttpURLConnection` repeats such a request by itself, which hid the first attempt.

**Fix.** Both clients send one random `Idempotency-Key` with all attempts of a change. The leader submits the change as `ExecuteOnce`, with a digest of the key, token, method and URL, and the state machine keeps the replies to the latest 10,000.
A second command with that digest changes nothing, and a request whose digest is recorded is answered by its route's `Replay`. The lookup needs no read barrier: a recorded change is committed, and the lookup is repeated after a refusal.
The client's guess is gone, and it now repeats a change whose connection is silent, which was unsafe before.

**Rejected.** Turning off the JDK's repetition: the guess then reports success for a misspelled name, and later changes are still undone. Storing whole responses: they have tokens, and a snapshot's can have megabytes.
Keeping the keys on the leader alone: a change of leader is the commonest cause of a retry.

| Other case | Cause | Fix |
|---|---|---|
| An upload of over half of the free quota failed after a pause of the leader | The abandoned attempt kept sending, and its reservation counted | The client closes it. Reservations for the same name count once |
| The restart of a database shard's `worker` exited with 2 | A registered worker that is down was `invalid_input` | It is `unavailable` |
| A body that was cut, while the response still arrived, was a final 400 | A failed read counted as a wrong size | It is `unavailable` |

**Tests.** `RetryOutcomeTest`, of which all but `reportsThatAUserHasNeverExisted` failed before; that one guards against the rejected fix. `ExecutedRequestsTest`, `ConnectorTest`, two in `ApiClientTest`, and one in Python's `test_transport.py`.

**Cost.** A new command in the log, and a new optional component of the state snapshot. The keys take an estimated 2 MB of each coordinator's heap. Against a coordinator of 0.5.0, which ignores the header, a repeated deletion exits with 2.
