# W112: `--keep-by` ordered the times of a declared text column as bytes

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

**Cost.** Each value of such a term is matched against patterns; that was not timed. Codes with the form of an unpadded date, such as `2024-1`, are refused.
