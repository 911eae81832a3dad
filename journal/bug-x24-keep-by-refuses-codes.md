# X24: `--keep-by` refused hashes and ULIDs

**Found by** an independent tester of the fixes to rules.

**How it showed.** A CSV column of MD5 hashes or ULIDs was refused as "numbers or dates" once it had a few thousand values. Small samples passed.

**Cause.** The fix of [W11](bug-w11-keep-by-time-notations.md) searches each value for a month's name beside a digit, which random text has by chance (`3dec4`). Every ULID that starts with `01MAR` or `01MAY` matched too.

**Fix.** Before that search, each UUID and each run of 12 or more letters and digits is masked, unless the whole run has the form of a date (`30SEP2027T1000CEST`). That also covers `evt_01K...` and `sha1:...`.
Padded Base64 is exempt as a whole. Two dates that passed as hexadecimal hashes, such as `2027DEC30100000`, are now refused.

**Rejected.** Exempting every long run would order `30SEP2027T100000` as bytes. Deciding by the share of matching values would let a few times among other text through.

**Tests.** `ExpressionTest.ordersRandomCodesAsBytes` (20,000 values of each of seven forms), and 12 more notations in `refusesToOrderAnUnknownNotationAsBytes`.

**Limits.** A shorter code can still look like a date, and one with `-` or `_` that starts with a digit like a quantity. A hash of only digits is a number, which makes its column a mixture,
as in 0.3.0: that is one of 27 hashes with 7 digits, and one of 3 million with 32. All of these are refusals, never a wrong order.
