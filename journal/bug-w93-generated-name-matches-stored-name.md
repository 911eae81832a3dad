# W93: a generated column name was matched with another file's own column

**Found by** an independent tester of the connectors, as a lead.

**How it showed.** One file had the field `a.b` and a flat `a.b`, so the second became `a.b_2`. With `--union-by-name`, it shared a column with another file's own `a.b_2`. The CSV headers `x,x` and `x_2` did the same, as did an empty name and `column_2`.

**Cause.** `SchemaUnion` matched files after their names had been made unique, and did not know which were generated.

**Fix.** `GeneratedNames` records them. A name that is generated for one file and stored by another makes its column unsupported, with that reason.

**Rejected.** Refusing `x,x` beside `x,x_2` where all files have the same columns and `--union-by-name` is absent, which has one reading.

**Test.** The five cases of `TableLayoutTest.refusesAGeneratedNameThatAnotherFileStores`, and `readsTheOtherColumnsBesideAnAmbiguousGeneratedName`, failed before the fix. Of the tester's 150 layouts, 4 were wrong before and none after; 54 are refused by both builds.

**Cost.** The header or footer of a file with `column_N`, or with both `x` and `x_N`, is read once more; not timed. Stored snapshots keep their columns until they are created again.
