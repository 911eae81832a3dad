# W16: `=` and `IN` skipped unreadable times

**Found by** an independent tester of rules and listings.

**How it showed.** With `where: "day = '2027-01-07'"`, the rows of a file that wrote `07.01.2027` were not selected, and their duplicate passed. `BETWEEN` refused the same table.

**Cause.** `RowCondition` took an unreadable value as "greater" unless the operator orders.

**Fix.** Every operator parses the value in the same way, and fails on one that it cannot read. Numbers and booleans already did.

**Test.** `ExpressionTest.refusesAnUnreadableTimeUnderEveryOperator`.

**Cost.** A column of dates with a marker such as `n/a` needs `--null-value` for `=` too.
