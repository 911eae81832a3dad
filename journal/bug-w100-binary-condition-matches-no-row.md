# W100: a condition did not match a binary value as it is listed

**Found by** an independent tester of the clients, as a lead.

**How it showed.** `b = '0x0102'` selected no row, although listings print that value, and so the rule passed.

**Cause.** A binary column was compared with the literal's UTF-8 bytes.

**Fix.** `RowCondition` decodes a literal of `0x` and pairs of hexadecimal digits. A value that is itself such text is still compared as text, since older writers store text as binary.

**Test.** Three cases of `ExpressionTest.comparesBinaryValuesWithTextAndHexadecimalLiterals` failed before.

**Cost.** Such a condition decodes each value as text; not timed.

**Float16.** `h = 0.1` matched no value either, as in DuckDB: the column had the type `float`, so the literal was rounded to 32 bits and the value to 16. The type is now `float16`, and the literal is rounded as the values were.
Deciding by the value alone was rejected, since a 32-bit 0.5 would then equal 0.5001. A snapshot of an earlier release keeps `float`. The test is `ExpressionTest.roundsALiteralToTheFloat16OfItsColumn`.

**The empty value.** A further tester noted that `b = '0x'` missed it, because the literal needed a digit. It now selects the empty value, and the text `0x` as before. `comparesBinaryValuesWithAnEmptyHexadecimalLiteral` failed before.
