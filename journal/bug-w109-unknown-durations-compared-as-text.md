# W109: durations in further notations were ordered as text

*Superseded by [declared column types](column-types.md), which close what remains open below.*

**Found by** an independent tester of the fixes of [W98](bug-w98-times-of-day-compared-as-text.md) and [W101](bug-w101-durations-compared-as-text.md).

**How it showed.** `> '9000:00:00'` omitted `10000:00:00`, `> '12:00:00'` omitted Slurm's `1-02:00:00`, and `< '-01:00'` omitted `-02:00`, so a broken rule passed.
Two more were regressions: `< '10:00'` omitted `9:58.5-10:02.0`, which had been refused, and `> '0 days 12:00'` was refused on the durations of pandas.

**Cause.** Text that `TimeOfDay` did not parse fell back to bytes, and an unparsed literal got no test at all. The exception for package versions had added to that text.

**Fix.** `ClockFields` matches the common form: a sign, a count of days, two to four fields with colons, a fraction and any suffix.
If a side is no `TimeOfDay`, an ordering is refused where signs and fields give another result than the text. Separately, `TimeOfDay` reads hours and minutes after a count of days.

**Rejected.** Comparing each notation by value: `1-02:00:00` may be a code, and `1:02:00:00` a video timecode.
Comparing all runs of digits from the left, which puts `12:00:00` after `1-00:00:00`, as text does. Refusing every sign, which would refuse the ordinary `> '00:15'` on a delay of `-00:05`.

**Test.** 24 cases of `DurationConditionTest` failed before the fix; its 16 cases of sortable times, versions and addresses pass before and after.
`ExpressionTest` expected a refusal of `'1 days 02:00'`. That case now expects the right rows, and `'1 days 02h00'` replaces it as an unknown notation.
In 5,000 random comparisons as text for each of 15 notations of times, the wrong results fell from 156–2,651 in nine notations to 0, and no right result became a refusal.
No comparison was refused in eight notations of versions, addresses and ids.

**Cost.** Ids and package versions of this form are refused where their numbers have another order than their text, as `10:14.3.1` with `> '2:14.3.1'` is.
`--keep-by` refuses `2 days 12:00` in a text column, as it does `2 days 12:00:00`.
`violations` on 1,000,000 values in the format of the literal took 1.4 s (1.3–1.5) against 1.4 s (1.4–1.4), as medians of three alternating runs on three shared cores; it took 3.2 s before such values skipped the parser.

**What remains.** Two durations with months or other words before their fields, such as `10 mons 03:00:00` and `'2 mons 03:00:00'`, are ordered as text; `DurationConditionTest` has an expected failure.
Equality with an unknown notation, as of `+02:00:00` and `'02:00:00'`, is that of their text.
