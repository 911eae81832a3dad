# W54: a snapshot that is created again loses its pass, and a loss of rows then passes

**Found by** an independent tester of the fix for [W39](bug-w39-rejected-load-is-baseline.md), which caused it.

**How it showed.** Nights of 1,000 and 2,000 rows passed. The second snapshot was deleted and created again from the same file, without a new check. A night of 1,000 rows then passed against the first.

**Cause.** A snapshot replaced the deleted one of its name, and passes belong to snapshot ids.

**Fix.** A deleted snapshot stays in the series if its replacement has the same row count. One with another count is still a correction, and must pass by itself.

**Test.** `RowCountChangeTest.keepsThePassOfALoadThatIsCreatedAgainWithTheSameRowCount`.
