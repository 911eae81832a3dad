# W35: a rule on a missing CSV column checks a column with that prefix

**Found by** an independent tester of the connectors.

**How it showed.** `not_null: [price]` passed on a file that had lost `price`, and had `price.currency`.

**Cause.** A name that is no column stood for all columns that start with it and a dot, in every format.

**Fix.** CSV has no structs, so the name is an unknown column there. In Parquet, a flat column `price.currency` and a field of the struct `price` are one column by design: shards are matched
by that name, and a snapshot does not store which it was.

**Cost.** `--columns a` no longer selects the CSV columns `a.b` and `a.c`.

**Test.** `TableLayoutTest.doesNotTakeAMissingCsvColumnForAStruct`.
