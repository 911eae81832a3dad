# X50: the history test reported intact uploads as lost

**Found by** a run of the history test with all nodes on five cores, at a load average of about 100. It reported 33 violations of `DURABLE`.

**Cause.** The test was wrong. Its audit reads each upload with a job whose timeout is 30 s, and a timeout includes the time in the queue. Those jobs waited 25 to 30 s behind the workload's unfinished ones, and ended with
`limit_exceeded` within 3 s of their start. The seven that had a little more time left were complete.

**Fix.** The audit submits them after the other known jobs have ended. Their timeout and the checks are unchanged, and so is the product. An upload is thus read later than before, by the time that those jobs need.

**Failed attempt.** Submitting them after the audit's listing of all jobs: the checker requires that this listing has every job.

**Test.** The history test. One run on the same five cores then passed, at a load average of 40 to 60.
