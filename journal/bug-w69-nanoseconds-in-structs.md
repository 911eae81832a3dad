# W69: the Python client dropped nanoseconds in a column of dicts

**Found by** an independent tester of the clients.

**How it showed.** Values of `{"at": Timestamp}` that differed by less than a microsecond became equal. The profile had a false constant, and a broken dependency passed.

**Cause.** Each field was converted as a column, and then put back into dicts. From those, pyarrow inferred microseconds.

**Fix.** The struct is built from the arrays of its fields, so no type is inferred twice.

**Test.** `test_keeps_nanoseconds_in_structs` failed before the fix, for times and for durations.

**Cost.** None.
