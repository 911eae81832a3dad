# W34: the Python client changes values of pandas `object` columns

**Found by** an independent tester of the clients, who took [W10](bug-w10-quoted-pandas-column.md) as a lead.

**How it showed.** With a `date` before `datetime` values of other days, the times were cut to dates, and a rule with a time in its `where` passed although broken.
`[1001.0, "A7"]` did not join `[1001, "A7"]`. A period was listed as its ordinal.

**Cause.** An Arrow type was accepted if it kept the number of distinct values, which is enough for a profile, but not for conditions, joins and listings. The fallback
to text used `str()`, which differs between equal numbers.

**Fix.** An Arrow type is accepted only if every value converts back to an equal one. That also stopped the loss of nanoseconds, which the tester had not reported.
In text, equal numbers have one notation. Dates among datetimes, and periods, were at first text too; see [W41](bug-w41-pandas-text-compares-bytes.md).

**Tests.** `test_keeps_the_values_of_objects`, `test_stores_periods_as_their_start_times`.

**Cost.** The distinct values of an `object` column that is not text are converted twice.
