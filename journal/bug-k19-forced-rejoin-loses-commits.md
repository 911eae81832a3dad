# K19: `force-rejoin` can lose commits

A documented limit, listed in a review of the promises. No fix is possible.

## How it shows

A and B commit x. B gets an old disk, and the operator continues without A. B and C elect a leader without x.

## Why there is no fix

No running coordinator has x, so the only alternative is to wait for A, which is what the cluster does until the operator passes `--accept-data-loss`. Refusing the command only in the harmful
case is impossible too: B's disk has the bytes that it had before x, so B and C cannot tell this from a case in which x never existed.

## What changed

The operator decided without evidence that the coordinators had. While a member was missing, `wait_reason` named only that member. It now also names each remaining disk that is damaged or
empty, and any recorded commit that no remaining log has. The consequences of such a loss are fixed in [L8](bug-l8-excluded-coordinator-returns.md) and [X15](bug-x15-driver-of-lost-job.md).

## Tests

`LogEndTest.waitsForOperatorIfNoLogHasACommittedEntry` checks the reason. `ToleranceLimitTest.keepsCommitWhenItsLastDiskIsExcluded` shows the loss, and is expected to fail.
