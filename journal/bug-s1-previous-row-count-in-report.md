# S1: a report told the name and row count of a private snapshot

**Found by** an independent tester of the clients.

**How it showed.** A reader of only today's snapshot found yesterday's name and row count in the report of the owner's check.

**Cause.** Only the job's owner had to be a reader of the previous snapshot, and the job did not record which one that was.

**Fix.** The job records its baseline, and the report needs read access to it, as it does to the tables of a foreign key. For a check of 0.3.0 the name is read from the report; if that snapshot is
deleted, only the job's owner and admins may read it. The job's status hides a `previous_snapshot` option from the same users, and still gives the verdict.

**Rejected.** Blanking the two fields: `violation_count` and `max_violations` each give the row count away, and clients expect numbers there.

**Tests.** `RowCountChangeTest.showsThePreviousRowCountOnlyToItsReaders`, `StoredChecksTest.showsAReportOfTheThirdReleaseOnlyToReadersOfThePreviousSnapshot`.

**Cost.** Such a reader gets 403 for the whole report.
