# K36: a symbolic link bypassed path grants

A documented limit, from the review of the manual. A link under `users/ben` gave that user a snapshot of any file in the data root.

## Cause

The coordinator compared the path's text with the grants. The worker, which alone can resolve links, checked only the data root.

## Fix

The requests that list, verify, infer, plan and scan a new snapshot carry the user's grants. The worker requires each real path to lie under the real path of a grant, so a grant may itself be a link. Checking only the listing would not do,
since the user could change the link before the scan. Later reads need no grant, because they verify the snapshot's checksum.

## Test

`UserIsolationTest.followsALinkOnlyToAGrantedTarget`.

## Cost

Where a granted directory holds links to other disks, those targets must be granted too. Each resolution of a path also resolves grants.
