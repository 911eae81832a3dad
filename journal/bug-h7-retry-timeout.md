# H7: `snapshot create` does not retry at a change of leader after 30 s of scanning

**Found by** an independent tester of the clients.

**How it showed.** With a follower listed first, and the leader killed 33 s into the scan, the command exited with 1 after 0.1 s.

**Cause.** The retry timeout began at the follower's redirect, so the scan used it up. Python had the same logic.

**Fix.** The timeout starts again after an attempt during which the coordinator confirmed that it is the leader. Both clients already ask
that about once a second.

**Rejected.** Not counting a redirect as a failure: a first coordinator that is down has the same effect. Restarting without a limit: a scan that always
fails, or a proxy that cuts idle connections, would be repeated for ever. The limit is three restarts.

**Tests.** `ApiClientTest.doesNotCountTheLeadersWorkAsRetryTime` and `test_does_not_count_the_leaders_work_as_retry_time`. Two more tests check the limit.

**Cost.** A long request that always fails is tried up to three more times.
