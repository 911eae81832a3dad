# L3: a single coordinator never started after a torn append

Found by an independent tester who ran the cluster under load and faults.

## How it showed

An unacknowledged append reached the disk only up to a page boundary. Every start then failed with "Failed to initRaftLog".

## Cause

Ratis preallocates a segment with zeros, so half an entry is a checksum error and not an early end of the file. With one member, the corruption policy was
`EXCEPTION`, because truncating at an error could also drop acknowledged entries. The history test missed it: its power loss reverts whole files.

## Fix

L3 and [K17](bug-k17-lost-end-of-log.md) are one problem: the log alone does not say how much of it was acknowledged.

| Option | Outcome |
|---|---|
| Accept an error that only zeros follow | Not enough: a disk may write the second page and not the first, and a zeroed end looks the same. Kept for directories of 0.3.0, which have nothing better |
| Ratis's metadata entries, which record the commit index | Rejected: they are in the segment that is damaged |
| The last commit's term and index in a file of their own | Chosen |

The state machine syncs that position to `commit` before it applies a batch of entries, so before any reply or read shows them. Damage after the position is
truncated. The file has two slots on different pages, each with a checksum, so its own torn write leaves the previous position. It is allocated at the start,
and rebuilt if both slots are damaged.

Reading Ratis for this showed a second fault. After a crash of the process, it takes the entries of the open segment for synced, although they may only be in the page
cache, and closes the segment without a sync. A later power cut could then remove committed entries. The recovery now syncs that segment. `LogEndTest.syncsTheOpenSegmentThatItRecovers` shows that.

## Tests

`LogEndTest.singleMemberDropsTornAppend` leaves out the first, middle or last page of an append; its four cases failed before. `bin/history-test run --torn-writes`
cuts the power while a sync of the log or of `commit` is blocked, and `TornWriteHistoryTest` runs it. Release 0.3.0 failed its first round with this bug's
message. The fix passed four rounds with one coordinator and with three. The tester's script passed three times.

## Cost

One more `fdatasync` for each batch of commits. Median time of a small write through the API, in three alternating runs of 500 requests, at load averages of 40 to 88 on 32 cores:

| Coordinators | 0.3.0 | With the fix |
|---|---|---|
| 1 | 16.9, 16.7, 14.2 ms | 17.3, 20.2, 13.0 ms |
| 3 | 18.1, 16.8, 15.8 ms | 24.3, 16.4, 16.2 ms |

The noise is larger than the difference on that disk. Where a sync takes milliseconds, expect one more of them in each write.
