# L40: `prune --keep-last` counted lost results, and deleted the last intact one

**Found by** an independent tester of the operator's tools, from the source. The test below reproduces it.

**Cause.** A job stays `complete` when every copy of its result is damaged. `prune` counted jobs by their state.

**Fix.** `prune` has the leader verify each result that it counts, by `GET /jobs/{id}/file?verify_only=true`. A lost one is named, stays, and does not count. If the leader cannot tell, `prune` retries, and then ends before it deletes an older job.

**Rejected.** A download, which would put a read of rows in the audit log, and which an owner who is no longer a reader may not make. A flag in the list of jobs: the coordinators verify their files only once a day.

**Test.** `PruneLostResultTest`.

**Cost.** The leader reads the N kept results of each owner and kind, also for `--dry-run`.
