# A snapshot's scan has no timeout

A lead from the fix of L16: `snapshot create` waits for as long as a worker's disk does not answer.

No page promised a timeout for a scan. [Uploads](../docs/uploads.md) have timeouts for storing, copying and verifying a file, and the scan that follows is that of any snapshot.

## Experiment

Write leases blocked every `open` of a table's files for 40 s, on a cluster of one worker, once for a table of 1 file and once for one of 40.

| | Outcome in both runs |
|---|---|
| The blocked `snapshot create` | Waited, and created the snapshot with all rows when the leases ended |
| Another snapshot and its job on that worker, started after 12 s | Done 3 s later |

A `read` that blocks in the middle of a file was not tried.

## Choice

No timeout was added. The wait gives no wrong answer, and a scan's time has no bound that follows from the file's size: it depends on compression, on other users' scans and on the disk.
