# X120: the exported DELETE was invalid, or matched nothing

Found by an independent tester of the database fixes. No duplicate was deleted, and no data was lost.

| How it showed | Cause | Fix |
|---|---|---|
| "operator does not exist" for a domain over an enum | `anyenum` accepts no domain | A column that is spooled as text is compared as `CASE WHEN TRUE THEN column END`, which has the base type. The planner removes it |
| "column does not exist" for `größe` in a `LATIN1` database | psql in a pipe reads UTF-8 in the database's encoding | Such a name is written as `U&"..."`. `SQL_ASCII` has no such escapes, and needs none |
| An interval of over 2^31 months, with its days, was out of range | The literal had all whole months in one field | The excess goes to the days, and then to the seconds |
| A `timestamptz` in the last 30 years of its range matched nothing outside UTC | Its spooled text has no zone | The literal gets `Z` |

Rejected: marking enums in the listing, so that only they get the `CASE`. It changes the format, and leaves stored listings broken.

## Tests

In `PostgresEqualityTest`: `deletesByAsciiNamesOutsideUtf8`, and three rows of `deletesOnlyAnUnchangedValueWhoseTextDependsOnTheSession`.

## Cost

A statement is 23 characters longer for each comparison of a text column.
