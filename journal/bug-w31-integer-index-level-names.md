# W31: the Python client reads the wrong index level if level names are integers

**Found by** an independent tester of the clients.

**How it showed.** After `read_csv(header=None, index_col=[1, 2])`, the column `2` had the values of level `1`, and was reported as a key.

**Cause.** `get_level_values(1)` takes its argument for a name first, and only then for a position.

**Fix.** The levels are read from a copy of the index without names. Columns were already read with `items()`, which has no such ambiguity.

**Test.** `test_reads_index_levels_whose_names_are_integers`. The fix has no cost.
