# W116: `diff` exited with 0 for rules that it had not compared

**Found by** an independent tester of the rules, in four forms.

**How it showed.** "No change was found" for a doubled load whose key had five duplicates before; for a key of which 30% became NULL; for a rule whose violations
rose from 5 to 300 while a new broken rule implied it; and for any change between jobs with different `--nulls`.

**Cause.** `RuleDiff` compared two lists of judgments. A rule that was missing from the later list passed if that list was truncated, implied it, or had another mode for NULL.
A rule in both lists was compared by a count that could be of other rows. An exact rule was still caught by its item, but a broken rule has none.

**Fix.** Passing needs a proof. `ViolationBounds` gives a lower and an upper bound on the violations of any rule in the later table, under the earlier rule's treatment of NULL:

| Evidence in the later result | Bound |
|---|---|
| The rule's own count, and the NULL counts of its columns | Both; equal unless NULLs that one side skips can violate it |
| The exact items | 0, or at least 1 |
| Distinct counts: a key has at most as many rows as combinations of values | Lower; exact for a key of one column, which decides the doubled load |
| A chain of counted rules. Without the violating rows of each, all hold, so their counts add up | Upper |

A rule passes if its upper bound is within the tolerance, is worse if its lower bound exceeds it, and is otherwise undecided, which makes the comparison inconclusive (status 3).
The judgment of the later job is used only to list a rule as no longer real. Python's `Diff` had no way to see an inconclusive comparison but its raw report, and now has `inconclusive`.

**Rejected.**
- Inconclusive whenever the later list is truncated. Every table of over about 85 columns would then never pass.
- Counting the earlier rules on the later table. `result diff` has only two files, and that is what `check` does.
- Storing each rule's violations among its NULL rows. That would decide a dependency whose LHS has new NULLs, which is now inconclusive, but changes the result file for that one case.

**Tests.** `RuleDiffCommandTest`: five of its six tests failed before, and the sixth is the control. `ViolationBoundsTest` compares the bounds with brute force on 1,500 random tables, under all three treatments of NULL.

**Cost.** Status 3 where it was 0 without evidence. The bounds reuse the index that the comparison of the items builds. A broken rule that now holds, and a rule that holds and only lacks the evidence to be real, are no longer listed as lost.

## What a tester of the fix found

| Find | Cause | Outcome |
|---|---|---|
| A doubled load passed on 103 columns, whose key has three | The earlier job had searched only pairs, and a lost item that it had never judged counted as accidental | Inconclusive if that job has no real key and no key of its smallest size is left. Any lost unjudged item would make every night of a wide table inconclusive. The output now says when the earlier list may be incomplete |
| A share of violations grew 3.7-fold and passed, with many NULLs in two LHS columns | The tolerance was scaled by an upper bound of the rule's rows | A pass takes the lower bound, and "worse" the upper one |
| The same rows in another order lost a borderline rule of `uniprot-60` | "No longer real" is the later job's judgment (W55) | Stays. A result has no count of a rejected rule, so a proof would turn the total loss of a broken rule from status 4 into 3 |

`isInconclusiveIfAKeyThatTheEarlierJobHasNotJudgedIsLost` and `takesNoUpperBoundOfARulesRowsAsProof` failed before.

## A broken key that the earlier job has not found

It is in neither result, so a doubled load of 103 columns passed. If the earlier list is truncated or was never counted, the later table must now have a key, which excludes copies, and no broken key that the earlier list lacks.
Otherwise the comparison is inconclusive, unless the figures of the tables are equal. `isInconclusiveIfNeitherJobHasFoundTheBrokenKeyOfAWideTable` shows it.

**Cost.** Each night of a very wide table without any known key has status 3.

## The same beside a key that holds

A load that was doubled under new ids still passed, and status 3 for every truncated list would have failed each night of every table of over about 85 columns.

**Fix.** A level with too many left-hand sides for dependencies is now screened for keys alone, which are far fewer: their columns must have enough values. The key is then a rule, and is compared as any other.
If even those are too many, the result records it (`RealRules.keysTruncated`), and a later table with other figures is inconclusive. So is one after a result without counted rules.

**Rejected.** Passing a later table that has a minimal key without the id. That excludes whole copies, but not rows that were sent again with another time.

**Test.** `RuleDiffCommandTest.doesNotPassMoreDuplicatesBesideAnIdInAWideTable`. Two earlier tests of an unjudged key got columns of 12 values in place of 9, since their key is now found.

**Cost.** One more screen on tables of over about 85 columns. On 104 columns and 2,000 rows, single runs took 4.9 and 5.0 CPU seconds, against 4.4 and 4.7. Status 3 on each changed night of a table with over 100,000 possible keys of three columns, or with over about 200 columns.
The footer's boolean for a truncated list has a third value, which earlier builds read as true.

**Left.** `diff` compares real rules. A broken key that is none, such as one of four columns beside an id, is compared only by a contract.
