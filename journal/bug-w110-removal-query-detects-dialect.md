# W110: the manual's removal query for CSV removed other rows

**Found by** an independent tester of the connectors.

**How it showed.** A file without double quotes had `'s-Hertogenbosch` in row 11 and `Forli'` in row 41. The query lost the rows between them, removed three innocent rows, and kept the duplicates.
DuckDB's own row count fell by that of the listing, so the manual's check passed.

**Cause.** The query let DuckDB detect the dialect, and it took `'` for the quote. It likewise takes `#` at the start of a row for a comment. Keymine does neither.

**Fix.** The query states the quote, the escape and the absence of comments. The check uses Keymine's row count.

**Test.** The three cases of `ListingAntiJoinTest.readsTheRowsInTheDialectOfTheListing` run the query of the page, and failed before the fix.

**Cost.** None.
