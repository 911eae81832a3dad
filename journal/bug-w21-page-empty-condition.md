# W21: the page showed "Passed" for a rule that selected no row

**Found by** an independent tester of the web page, with a typo in the value of a `where`.

**How it showed.** A check had a green "Passed", and a listing said "holds on all rows". The command line says "the condition selects no row".

**Cause.** The page ignored `selected_row_count` of a check. A listing did not store that count at all.

**Fix.** The page marks the rule, counts it in the headline, and does not use green. The verdict stays `passed`, as on the command line: a condition may
rightly select nothing. The header of a listing now has the count, for keys, dependencies, NULLs and orphans. An empty listing also keeps its form, so that the typo can be corrected.

**Rejected.** Warning on every empty listing that has a condition: it would also doubt each right answer.

**Tests.** `WebRulesTest.namesACheckedRuleWhoseConditionSelectsNoRow` and `namesAListingWhoseConditionSelectsNoRow`; for orphans, `WebJoinsTest.countsAJoinAndListsTheOrphansOfEachSide`.

**Cost.** Eight bytes in version 3 of the listing format, which no release had written yet. Older listings have `selected_row_count: null`, and the page cannot mark them.
