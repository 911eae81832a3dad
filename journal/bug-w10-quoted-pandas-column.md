# W10: the Python client quotes a mixed pandas column, so a broken rule passes

**Found by** an independent tester of the clients.

**How it showed.** `read_csv` infers types block by block, so one column had `17`, `"17"` and `"HEL"`. A key with `where: depot = 'HEL'` passed
with 500 violations, and a join had 0 of 1,000 rows.

**Cause.** To keep `17` and `"17"` distinct, the client stored the `repr()` of every value. That is right within the column, but `'HEL'` with quotes equals no
literal, and no value of another table.

**Fix.** Only `profile`, which compares values within a column alone, still does that. `check`, `violations`, `join`, `find_foreign_keys` and `upload` raise a
`ValueError` that names the column and both values.

**Rejected.** Keeping strings as they are, and tagging only the colliding numbers. It makes `'HEL'` right, but `depot = 17` and a join with integers then
select the strings and miss the numbers. No single text serves both readings, so the input is ambiguous.

**Test.** `test_refuses_a_column_whose_text_would_be_quoted_for_all_but_a_profile`. The tester's script now ends at that refusal. An adapted copy repeats each refused call
after the conversion that the error recommends. It gets the answers of pandas, and still shows the bug on 0.3.0.

**Cost.** A program that passes such a column to those methods must convert it first.
