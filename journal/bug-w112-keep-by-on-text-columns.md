# W112: `--keep-by` ordered the times of a declared text column as bytes

*Superseded by [declared column types](column-types.md), which close what remains open below.*

**Found by** an independent tester of the connectors, as a lead from the code, and then reproduced on Parquet.

**How it showed.** `--keep-by 'ts desc'` kept `2027-01-07T11:00:00Z`, and marked the later `2027-01-07T08:00:00-05:00` for removal. `9/30/2027` likewise beat `10/1/2027`.
The same rows as CSV were ordered rightly or refused, but `pandas.read_csv` leaves such times as strings, which are uploaded as Parquet text.

**Cause.** [W11](bug-w11-keep-by-time-notations.md)'s checks applied only to untyped text.

**Fix.** In a text column, an ISO 8601 timestamp sorts as its text in UTC. That orders timestamps by instant, and keeps their order with dates, `unknown` and empty strings.
A date or time in a notation without byte order is refused, and so are W11's versions.

**Rejected.** The rules for CSV: they refuse addresses and mixed columns, which a declared text column orders rightly today. For the same reason `10` still precedes `9`, as in SQL.

**Test.** 20 of the first 23 cases of `TextColumnOrderingTest` failed before the fix. One expected a refusal of `2027-09-30 9:05`; that is read as a timestamp, so the test now requires its order.

**Four regressions**, which an independent tester of the fix found:

| How it showed | Cause | Fix |
|---|---|---|
| `9999-12-31T23:59:59-05:00` sorted first, so the current row was marked for removal | Its year in UTC is `+10000` | It sorts after 9999 |
| `2027-01-07 24:00:00` and `11:00:00,123` preceded the parsed times of their day | They kept their space, and the others got a `T` | Both get the `T` |
| Columns of 2 million UUIDs, or 50,000 booking codes, were refused | One value such as `dec2019a-…` or `V1235A` resembled a date or a version | The exemptions for CSV apply, a code must be a whole date, and a letter may follow only a longer label |
| `JST`, `+00` and `0 days` were refused although they were constant | Each value was judged alone | A column is refused if its zone, or the length of its count of days, varies |

Each has a case that failed before. Three cases that refused a single value now have the second value that makes the order wrong.

**A second round of regressions.** The next tester compared 100 columns with the previous build. Exempting one form of id after another had failed: `70feb37` and `11-2021` still refused a column of hashes or codes.

| How it showed | Fix |
|---|---|
| One chance match among 50,000 ids refused the column | `ConflictTracker` refuses only once at least half of the values so far have the notation. The exemptions are gone, and `REV9A` is a version again, in CSV too |
| The window `2027-01-07 08:00-12:00` was read as a time with an offset | Without `T` and seconds, that form is not converted |
| A converted time was compared with `11:00:00 -0500 EST`, which stayed local | Such a mixture is refused |
| `2027-01-07 3fa9c12` got the `T`, and `2027-01-07 EOD` did not | Only timestamps change, and they get the separator of the column's first one |

Twelve cases failed before. A first version left times without a zone as they were, so equal instants did not tie (`givesOneInstantOneKey`). `2027-09-30 9:05` is now refused, as the first test had expected, and the ordering cases also require distinct keys.

A third tester found that `08:00:00-12:00:00` was still converted, that `10:00-05:00` stayed local beside converted times, and that `BST` beside `GMT`, or Go's and Java's zone names, were ordered as bytes.
The first is now a range, and the others are refused; five cases failed before. Taking every offset with seconds for a range refused the local mean times of old dates, so a range must end in 00 or 59.

**What remains.** `2027-01-07T08:00-12:00` is a timestamp, even if a window was meant, and `2027-01-07 10:00-05:00` is not converted. A column in which other text is always the majority is ordered as bytes, as before. Beside converted times, a time without an offset counts as UTC, as in CSV, and `10:00:00.123-0002` has an offset. Of the tester's 70 small columns, 21 that bytes order rightly are refused, such as `v1.9.12` beside `v2.0.0`. In CSV, such a window is still a timestamp, as ISO 8601 has it.

**Cost.** Each value of such a term is matched against patterns. A listing of 2 million UUIDs took 19.3 s against 15.9 s (one run each, on shared cores). A column of codes with the form of an unpadded date, such as `2024-1`, is refused, and so is one whose first value has such a form by chance.
