# W13: `diff --fail-on lost` exits with 0 when a real key is lost

**Found by** an independent tester of the rules and results.

**Symptom.** A table has the key `day` beside `page_views`, which is unique by chance, or the two keys `customer_id` and `email`. The summary and
the contract call `day` and `email` real. After a night with duplicates, `diff` printed "No real item has changed".

**Cause.** Equivalent columns are one class, and all unique columns are equivalent. Whether a member of a class may occur in a real LHS was
decided in three places, by three rules. `KeyRanker.findTopKeys` tested each unique column with `isIdentifier`. `findRealKeys` tested only the first one, which was the
narrowest. `RealItems` tested the others with `isAlternateIdentifier`, which lacks the rule for 10,000 words.

**Fix.** `ClassMembers` alone decides that, and it puts a real column first in its class, so a merged key is real if any of its variants is.
The summary, `diff` and the exports all read it. A comparison of the code for the other judgments found further differences, which are fixed too:

- `diff` reported a whole group of equivalent items if one was real, so `key (page_views)` could be "lost" with `key (day)`. It now reports only the real part.
- `diff` knew the best 1,000 real keys of up to 2,048, and could call a dependency real whose LHS is an accidental key.
- The summary printed the accidental dependencies of an LHS under the heading of its real ones. Such an LHS now has two groups.

**Tests.** `JudgmentAgreementTest.reportsALostKeyBesideAColumnThatIsUniqueByChance` and `reportsALostSecondKey`. `agreesOnRandomTables` profiles 60 seeded
tables, and obtains every judgment of `diff` by a comparison with a table that violates every item. The summary and seven exports must agree with that set.
Before the fixes of W13, W14 and W27, it failed for 28 seeds.

**Cost.** None that shows. On eight tables (`dense` and seven public ones, the latter up to level 4), the default summary changed in one line, and `sql` and `decomposition` in none.

## A unique column that seems accidental

A unique `title` with spaces is judged accidental, so its loss still gave exit status 0. No judgment can tell it from a comment that is unique by chance.
Reporting every change would fail each night on a wide table, which loses millions of accidental items. Keys of one column are few, so `diff` now reports all of them.
The cost is an alert when a column that was unique by chance gets its first duplicate. Composite keys and dependencies are still judged, and the output counts the hidden ones.
`reportsALostUniqueColumnThatSeemsAccidental` failed before.
