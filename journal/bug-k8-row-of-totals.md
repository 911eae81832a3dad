# K8: a CSV row of totals is read as data

**Found in** the manual. Generated variants of the example table showed it too: the row removed a constant column, with exit status 0.

**Fix.** A file is refused if the first value of its last row is a label such as `Total`, `Grand total` or `Sum`, and all its other values are numbers. `--skip-footer` omits the row, and
`--layout-rows keep` reads it. The reader keeps the last line of each chunk, so only a file with such a row is read again, for [X31](bug-x31-needless-csv-refusals.md).

**Rejected.** Comparing the numbers with the sums of their columns. It needs a second pass and a parser for every number format, and totals are often rounded, or are means and counts.
Dropping the row: Total is also a company, and can be the last name of a sorted list.

**What cannot be fixed.** In `a,1` `b,2` `c,3`, the last row can be a total with the label `c`, or data. The same holds for a label in a language that the list lacks, and
for subtotals, which statistical tables have as real categories.

**Tests.** `AmbiguousRowsTest.refusesAFinalRowOfTotals` and `readsOtherRowsWithTheWordTotal`.

**Expected failure.** `AmbiguousRowsTest.refusesAFinalRowOfTotalsWithAnUnknownLabel`.

**Since 0.5.0.** Unlabelled totals as a row are now a convention of the manual, and the expected failure is a test of it. See [foreign-formats](foreign-formats.md).
