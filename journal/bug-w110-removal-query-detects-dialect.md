# W110: the manual's removal query for CSV removed other rows

**Found by** an independent tester of the connectors.

**How it showed.** A file without double quotes had `'s-Hertogenbosch` in row 11 and `Forli'` in row 41. The query lost the rows between them, removed three innocent rows, and kept the duplicates.
DuckDB's own row count fell by that of the listing, so the manual's check passed.

**Cause.** The query let DuckDB detect the dialect, and it took `'` for the quote. It likewise takes `#` at the start of a row for a comment. Keymine does neither.

**Fix.** The query states the quote, the escape and the absence of comments. The check uses Keymine's row count.

**Test.** The three cases of `ListingAntiJoinTest.readsTheRowsInTheDialectOfTheListing` run the query of the page, and failed before the fix.

## Four more differences between the readers

**Found by** an independent tester of the fix, who ran the queries on about 70 layouts.

| How it showed | Cause | Fix |
|---|---|---|
| The Parquet query turned `0.4` into `0`, and dropped a column | DuckDB casts every file to the first one's schema | `union_by_name` |
| After a CSV file of 0 bytes, the row before each listed one was removed | The other files' headers became rows | The same. The join also compares the key, so that a shift removes no row of another group |
| `""` became NULL | DuckDB's default | `allow_quoted_nulls = false` |
| A column `file_row` or `ordinality` replaced the position | The query's own names | Names that start with `keymine_` |

Five new cases of `ListingAntiJoinTest` failed before. The queries still depend on a second reader, so the manual keeps its check of the row count.

**Cost.** The next tester showed that `union_by_name` rounds `decimal(38,18)` beside `decimal(38,0)`, and 64-bit integers beside doubles; the old query did so only if the coarser type came first. No one type holds both, so the manual says to run such files alone, and `keepsALargeIntegerBesideAFileOfDoubles` is an expected failure.
The key comparison needs `nullstr` under `--null-value`, or it removes too few rows, which the row count shows.

## One file at a time

Any query over several files casts them to common types, so the Parquet query now reads one file, and runs once for each. The cleaned files thus also keep their own schemas.
`keepsALargeIntegerBesideAFileOfDoubles` passes. The CSV query reads all values as text, and needs no change.
