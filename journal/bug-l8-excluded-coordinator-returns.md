# L8: an excluded coordinator returned with lost changes

Found by an independent tester of the operator's tools.

## How it showed

After a `force-rejoin` that lost entries, the excluded coordinator started with its disk. Its Raft snapshot lay beyond the end of the new log. It reported ready, accepted
the token of a lost user, and stored no new entry.

## Cause

`DivergenceCheck` compared a leader's entry with the local one at the same index, and within a snapshot there is none. An applied index above the leader's commit index counted as caught up.

## Fix

Terms never decrease along a log. A leader's entry with a higher term than the last local commit, at an index that is not higher, therefore contradicts that commit, wherever it is stored.
A forced rejoin skips a million terms, so every new entry qualifies.

Appends alone might never show such an entry: the follower's reply moves the leader's next index beyond its own log. The member therefore also checks the leader's last commit, which comes with
the list of live files, before it deletes a file or reports ready.

A new cluster id at each forced rejoin would be simpler, but would also refuse an excluded member that has applied none of the lost entries, and can catch up.

## Tests

`RejoinGuardTest.stopsExcludedMemberWhoseSnapshotIsBeyondTheNewLog` joined before the fix. The tester's script passed three times.

## Cost

None.
