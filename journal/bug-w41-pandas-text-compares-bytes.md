# W41: pandas columns of only numbers or only times are compared as bytes

**Found by** an independent tester of the fix for [W34](bug-w34-pandas-object-values.md).

**How it showed.** After `fillna(0.0)` on decimals, `keep_by="amount desc"` kept 9.5 and marked 10.25 for removal. With a `date` among `datetime` values, a broken key passed under `time >= '2027-01-02T09:00:00'`.

**Cause.** The client stored such columns as Parquet text. The fix for W34 assumed that conditions read numbers and times from text. They do so only in CSV.

**Fix.** Before it falls back to text, the client tries one decimal, timestamp or duration type, and accepts it if the number of distinct values stays the same. A period is its start time.

**The first fix was incomplete.** The next tester found periods in a categorical column, `numpy.datetime64`, booleans among integers, and infinity among decimals, each of which still fell back to text.
Those are converted now. To end the series, a column of only numbers or only times that has no common type is refused by name, except by `profile`.

**What remains.** A column of numbers and strings, or of intervals, is text, like any Parquet string column, and the manual says how that compares.

**Test.** `test_keeps_the_values_of_objects`, `test_refuses_numbers_or_times_without_a_common_type_outside_a_profile`.
