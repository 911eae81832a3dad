# W147, W148: two kinds of hidden data files were still omitted

**Found by** an independent tester of the clients and connectors, in the fixes of [W119](bug-w119-hidden-directory-omitted.md) and [X107](bug-x107-needless-refusals-of-file-sets.md). Both gave false keys with status 0.

**W147.** `_unknown/b.txt` with the table's header and rows was omitted if a README or a file with only the header was listed before it. A worker reported one file of each name type and depth, which sufficed while only names were compared.
It now reads the header of each hidden file that has the name of a format, 16 at a time, and reports one file for each distinct header. That costs a read of 16 KiB for each such file.

**W148.** `_000003_0_copy_1` without a header was omitted beside `000001_0_copy_1`. A hidden name kept its plain words, and a shard's name lost them, so the two types could never be equal.
A plain word is now a class, like a number, and a shard has both forms of its type. `_20270110_log` beside `000000_0` is still ignored.

**Tests.** Two rows of `FileSetTest.refusesAnIncompleteOrDoubledTable` for each.
