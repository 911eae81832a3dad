# K7: a first data row becomes the header

**Found in** the manual. An independent tester of the inputs reproduced it with company and contact names: a row was lost, and a false key reported.

**Cause.** A first row was refused only if it had numbers, codes or values that recur. `An Freight,Di Hansen` above other "Freight" and "Hansen" values had none of those.

**Fix.** A field that ends with the word that most of its column ends with is weak evidence of data. The file is refused if most columns have weak evidence.

**Rejected.** A shared first word: `Product Name` above `Product A` is an ordinary header. One column as enough: `Home County` above `Kent County` is one too.

**What cannot be fixed.** These two files have the same form, and need different answers:

    Oslo,Norway        city,country
    Lima,Peru          Lima,Peru

Only the meaning of the words separates them. Refusing both would refuse every table that has only text. Such a file without a header needs `--no-header`.

**Test.** `AmbiguousRowsTest.refusesAFirstRowWhoseFieldsEndLikeTheValuesBelow`.

**Expected failure.** `AmbiguousRowsTest.keepsAFirstRowOfOrdinaryText`.

**Since 0.5.0.** The first row as the header is now a convention of the manual, and the expected failure is a test of it. See [foreign-formats](foreign-formats.md).
