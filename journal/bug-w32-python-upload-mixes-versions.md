# W32: the Python client uploads a mix of two versions of a file

**Found by** an independent tester of the clients, who overwrote a file in place during its upload.

**How it showed.** A check had 381,300 violations, although each version had unique ids.

**Cause.** The command line compares the modification time before and after an upload. The Python client did not.

**Fix.** It compares the time and the size, deletes the snapshot, and raises `invalid_input`. The server cannot do this: it sees only one stream of bytes.

**Test.** `test_refuses_a_file_that_changes_during_its_upload`. The fix has no cost.
