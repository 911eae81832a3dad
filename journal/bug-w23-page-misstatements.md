# W23: the page downloaded rows to keep as rows to remove, and misstated three other things

**Found by** an independent tester of the web page.

| Part | Showed | Cause and fix | Test in `WebRulesTest` |
|---|---|---|---|
| a | "holds on all rows" for a rule that ignores NULLs | The label of a rule lacked its mode. One function now adds it for checks, listings and Explain | `showsTheNullModeOfARule` |
| b | The download under "Rows to remove" had whole groups | Only the preview passed `keep=false`. The download follows the tab, and its name ends in `-to-remove` | `downloadsOnlyTheRowsToRemoveFromTheirTab` |
| c | Counts above 2^53 were rounded | `JSON.parse` makes doubles. Every response now yields a `BigInt` for such an integer | `showsCountsThatNoDoubleEquals` |
| d | A skipped rule was no warning | Only `warned` was counted | `showsNamedWarningsAndListsNulls` |

**A wrong lead.** The report named the size of a join for part c. That one field was already parsed exactly: `WebJoinsTest.showsAJoinSizeThatNoDoubleEquals` passes without
the fix. `min_rows` and its violation count were rounded. A browser whose `JSON.parse` gives the reviver no source text still rounds all of them.

**A changed test.** `showsNamedWarningsAndListsNulls` expected "with 1 warning" for one warned and one skipped rule, which was the bug. It now expects two.

**Cost.** None.

**A remainder of b.** An independent tester of this fix made the first 100 rows all rows to remove. The page offered its two tabs only if it saw a kept row among those, so it showed rows to remove, and
downloaded whole groups. The tabs now depend on the job's options. `WebRulesTest.offersTheRowsToRemoveIfNoKeptRowIsAmongTheFirst` shows it.
