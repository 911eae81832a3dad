# W8: an interim result is sent with the state `complete`

**Found by** an independent tester of the cluster under load, whose checker compared headers with bodies.

**How it showed.** A poll with `interim=true` got `Keymine-Job-State: complete` and 0 of 384 keys. Other interim downloads had `running` or `held`,
which the API does not allow.

**Cause.** The route opened the file, and then read the job's state for the header.

**Fix.** The header is `complete` only if the opened file has all levels, and the job is complete. `/report` had the reverse race: it read the state first, and
could label a final report `running`. It now reads the state after the file, when the state no longer changes.

The command line was checked too. It reads the job first, and reports an interim result as having "at least" those levels, which stays true.

**Test.** `ApiServerTest.describesTheResultThatItSendsAndNotTheJobsLaterState`. The tester's script needs to see the header `running`, which is now
`partial`. A copy with that condition changed, and with a 27th column so that every job has an interim result, passed three times.

**Cost.** One more read of the job for `/items`, `/summary` and `/file`.
