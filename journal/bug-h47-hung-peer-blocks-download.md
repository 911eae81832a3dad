# H47: a missing result waited for a peer whose disk hung

**Found by** a developer's reading of the code, and confirmed on three members in one process. It was not reproduced on separate processes.

**Symptom.** The leader lacked a file, and the first peer never answered a read. The file was still unreadable after 60 s, although the third member had it.

**Cause.** `FileDownloader.callAnyPeer` asked the peers in turn, without a timeout. A peer whose disk hangs stays reachable, so the request did not fail.

**Fix.** After 10 s without the reply to a chunk or a checksum, the next peer is asked. If none succeeds and one has timed out, all are asked again with twice the timeout, so silence never counts as a lost copy. The peer that timed out last is asked last, unless it is the preferred source.

**Rejected.** A fixed timeout would make the last copy unreadable on a slow disk or link.

**Test.** `ReplicatedFilesTest.readsAMissingFileFromAnotherPeerWhileOneIsStalled` failed before the fix. `readsTheLastCopyFromAPeerThatExceedsTheFirstReplyTimeout` covers the doubling.

**Cost.** A download starts again after a timeout. A read still waits while the only copy is on a disk that hangs.
That has no expected failure: no other copy could answer, and silence must not count as a loss.
