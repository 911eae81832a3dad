# W14: the `sql` export makes an accidental key primary, or omits the real one

**Found by** an independent tester of the rules and results.

**Symptom.** One order has a NULL id. The export has the comment that chance explains `(line, order_total, order_date)`, and below it makes that key the
`PRIMARY KEY`. On another table, `day` is real and has no NULL, and the export says that every real key has one.

**Cause.** `findPrimaryKey` ranked the keys again without the nullable columns. The real key that explains the other one was then absent, and another
column came to stand for a class. It also asked for one key, and so saw only one unique column.

**Fix.** The keys are judged once, on all columns, and the primary key is the best real one that passes the filter. `snowflake` and `databricks` took their primary key from
the listed keys, and so had none with a small `--top`; they now call the same function.

The tester's lead about classes with an accidental first column was a third way to the same export. If no two orders share a total, `order_id` and `order_total` are one class.
With one NULL id, the total stood for that class, was exempt from the test for identifiers, and became part of the primary key, in every report alike. An identifier with
a better role now stands for its class even if it has NULLs. A table whose id is NULL for some rows thus no longer gets a decomposition keyed by a name or a total.

**A wrong test.** The first table for this bug had totals and dates in regular cycles. Their combination really is evidence of a key, so the test failed after the fix too, and
rightly. With random totals it shows the contradiction before the fix.

**Tests.** `JudgmentAgreementTest.choosesNoPrimaryKeyThatANullableRealKeyExplains`, `doesNotLetAMeasureStandForANullableIdentifier`, `reportsALostKeyBesideAColumnThatIsUniqueByChance`
and `agreesOnRandomTables`.

**Cost.** None.
