# K26: a running majority waits for a coordinator that is down

A documented limit, listed in a review of the promises. No fix is possible without giving up another promise.

## How it shows

Of three coordinators, A is down and B restarts. B and C run, but elect no leader until A returns, is replaced, or is excluded.

## Why there is no fix

Three coordinators promise to tolerate one old disk together with any crashes. Take two executions in which C has missed A's last messages. In the first, nothing was committed, and B restarts
with its current disk. In the second, A and B committed x, and B restarts with its disk from just before x. B and C have the same bytes and get the same messages in both. If they elect a
leader in the first, they lose x in the second.

| Idea | Why it fails |
|---|---|
| A marker of a clean shutdown, or the new commit position | An old copy of the disk has them too |
| The boot id or the inode of the directory | The rollback of a machine image or a volume restores them |
| A timeout | The first release had one, and [lost a job](rejoin-guard.md#whose-reply-counts) |
| Continue if C has been the leader all along, and so has every commit | C steps down when it loses its majority. It then cannot know whether A and B had a later term, which B has forgotten |

Five coordinators keep running with one down and one restarting. With three, starting A on an empty directory, on any machine, ends the wait without a loss.

## Tests

`ToleranceLimitTest.electsLeaderWhileOneOfThreeIsDownAndAnotherRestarts` is expected to fail. `RejoinGuardTest.keepsEntryThatOneDiskLost` shows what the wait protects.
