# X29: complete sets of numbered files were refused

Found by an independent tester of the fixes to the connectors; a regression from the fix of K3. `train-00000-of-00002-a09b.parquet` beside `train-00001-of-00002-6f1d.parquet`,
and `week_1_of_2026` to `week_52_of_2026`, were refused for a missing file.

## Cause

The text after the size was part of a set's identity, so a hash or timestamp made each file its own set. Any number after `of` was a size.

## Fix

`FileNameEvidence` reports an index only if it is missing both among the files with one suffix and among those with any suffix. Ignoring the suffix alone was rejected: it
would refuse a set that counts from 0 beside one that counts from 1. The error shows `*` for a suffix that varies.

A number from 1900 to 2099, or such a year with a month, is a date if the indexes have fewer digits and none exceeds 366.

## Tests

`FileNameEvidenceTest`, with incomplete sets that must still be refused.

## Cost

This fix caused [W57](bug-w57-gap-beside-another-set.md). Two incomplete sets that differ only in their suffix go unnoticed if together they have each index equally often. So does an unpadded set of about 2,000 files that has lost all above 366.
`week_1_of_26` to `week_10_of_26` is still refused, since a set that has lost its end has the same names.
