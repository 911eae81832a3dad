# W104: `--where` read the code 4000 as a year

**Found by** an independent tester of the connectors.

**How it showed.** `account <> '4000'` also omitted `account=4000-01`, so a broken key passed. `account = '4000'` selected both.

**Cause.** `Comparison` read any four digits as a year and `-01` as January, and compared their starts.

**Fix.** Outside 1900 to 2099, such values are text. Within those years, a bare year and a month are refused where text gives another result, unless the column's name says that it holds dates or years.

**Rejected.** Text for every value without a day, which would misorder `month=2026-10` and `'2026-9'`.

**Test.** `PartitionFilterTest.refusesCodesThatResembleAYearAndItsFirstMonth` and three cases of `comparesOneNotationAsText` failed before the fix.

The next tester found that `month >= '2570-9'` then omitted `2570-10`, a month of the Buddhist calendar. Two months are now always ordered as such; a new case failed before. Outside 1900 to 2099, `=` still needs the padding of the values.

**Cost.** `account <> '2000'` is refused beside `account=2000-01`. As the manual states for times, `2000-1` still equals `2000-01`.
