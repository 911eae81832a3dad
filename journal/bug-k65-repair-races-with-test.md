# K65: `ReplicatedFilesTest.repairsCorruptAndMissingCopiesOnRead` failed once

**Found by** a full test run. After the test had corrupted every copy, a read succeeded where it expects `STATE_LOST`.

**Cause**, by the code; it was not reproduced. The test corrupts a follower's copy early on. That follower's first background verification can then download an intact one, and publish it after the test has corrupted all copies.
The read was right to use it.

**Fix.** The test lets only the leader download from the start. Its assertions are unchanged, and so is the product.
