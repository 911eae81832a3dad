# W11: `--keep-by` ordered some times as bytes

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
