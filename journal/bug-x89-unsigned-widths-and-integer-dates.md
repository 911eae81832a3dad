# X89: unsigned integers of two widths, and integer dates with a leading zero, were refused

Found by an independent tester of the database connector.

| How it showed | Cause | Fix |
|---|---|---|
| `INT UNSIGNED` beside `BIGINT UNSIGNED` | They are `INT64` and `UINT64`, and shards needed one type | The column takes the wider type. The narrower values have the same representation in it |
| 1022027 under `date:ddMMyyyy`, and the double 20270201 under `date:yyyyMMdd` | The pattern read the number's usual text | If the pattern has only digits, it reads the plain number, padded with zeros |

A signed integer beside `BIGINT UNSIGNED` is still refused, since no type has the values of both. A pattern that starts with `yyyy` gets no zeros, since 270201 would become a date in the year 27.
A 32-bit float of 2^24 or more has lost digits, and is refused. Text is not padded: it can keep its zeros, so a short one may be malformed.

Rejected: `UINT64` for every unsigned column, which would change the type of existing tables in listings.

## Tests

`MySqlEqualityTest.acceptsShardsWithUnsignedIntegersOfTwoWidths` and `readsUnsignedIntegersOfTwoWidthsAsTheWiderAndRefusesASignedOne`; `ColumnTypesTest.readsANumberAsTheDigitsOfATime` and `refusesANumberThatLacksDigitsOfItsDate`.

## Cost

A number under such a pattern is parsed once more. That was not timed.
