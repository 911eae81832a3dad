# W11: `--keep-by` ordered some times as bytes

*Superseded by [declared column types](column-types.md), which close what remains open below.*

**Found by** an independent tester of rules and listings.

**How it showed.** `violations --keep-by 'updated_at desc' --minority-only` listed the newer row for removal if a CSV had
`9/30/2027 3:04:05 PM +02:00`, `30/09/2027 10:00:00 UTC`, or `2027-10-31 03:30:00.000 +0300` around a change of offset.

**Cause.** One pattern described the whole of each refused notation, and whatever it missed was "other text". Any suffix, such as a zone, made it miss.

**Fix.** `TextNotations` searches a value for the marks of a time or a quantity: a leading number, a time of day, a day-first date, a month's name, a word before a year.
Only a short list of whole forms is exempt: padded times, UUIDs, hashes, email addresses. An ISO time with a separate offset or `UTC` is now read as a time, also in conditions
and joins, because BigQuery's export was ordered rightly before and would otherwise have been refused.

**Rejected.** Refusing all text with a digit is the only complete rule, but order numbers such as `ORD-2027-000123` are the usual second term of an ordering, and have no other way to be ordered.
The fix is therefore still a classification: a notation with none of these marks, such as a month's name alone in another language, is ordered as bytes.

**Test.** `ExpressionTest.refusesToOrderAnUnknownNotationAsBytes` (26 of its first 28 notations were ordered as bytes) and `ordersZonedTimesAndIdentifiers`.

**Cost.** Text such as `12 Main Street` or `12A` can no longer be a term of `--keep-by` in a CSV table.

## Versions, and a compact date with an offset

**How they showed.** `--keep-by 'v desc'` kept `rev9` before `rev10`, `v1.9` before `v1.10`, and `30SEP2027UTC0100` before `01OCT2027UTC0100`.

**Fix.** `RowOrdering` refuses versions with a label such as `v` or `rev` if a field's length varies among the groups' values. Padded versions are ordered as before.
A compact date may end in a zone and an offset; it had been masked as a code.

**Rejected.** Ordering by value: `v1.10` may also be a decimal. Refusing digits of varying length after any word: ids such as `C9` and `C10` are a usual second term, and SQL orders them as bytes too.

**Test.** The four cases of `refusesToOrderUnpaddedVersionsAsBytes`, and two more notations, failed before the fix.

**Cost.** `v1.9` beside `v2.10` is refused, although bytes order them rightly, and so are ids such as `V9` and `V10`.
A listing of 1,000,000 rows by `ORD-` numbers took 11.1 s (11.1–11.3) against 8.8 s (8.5–11.3), as medians of three alternating runs on three shared cores.

The next tester passed that check with `rev10a`, `v1.10.0-rc1` and `V10` beside `v9`. It now allows a letter after a version, or any text after a dotted one, and refuses labels that differ in case.
Any text after `v9` was rejected, because random ids start so. `TextColumnOrderingTest` has the three cases.

**What remains.** `draft10` precedes `draft9`. `ExpressionTest` has an expected failure for it.
