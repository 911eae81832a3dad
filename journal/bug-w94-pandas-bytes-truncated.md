# W94: a pandas column of dtype `S<n>` was truncated at its first NUL byte

**Found by** an independent tester of the clients.

**Symptom.** 5,000 distinct binary UUIDs of dtype `S16` had no key, and 21 of them were listed for removal.

**Cause.** `convert_column` passed the column to `pyarrow.array`, which reads that dtype as C strings.

**Fix.** It is converted to `bytes` objects first. So is an unstructured `V<n>`, which pyarrow refused. pandas 3.0 itself converts `U<n>` and categories, and refuses an index of dtype `S<n>` or `V<n>`.
Trailing NUL bytes are no part of an `S<n>` value, as in pandas.

**Test.** `test_frames.py::test_keeps_nul_bytes_in_fixed_width_values`.

**Cost.** One Python object for each value during the conversion.
