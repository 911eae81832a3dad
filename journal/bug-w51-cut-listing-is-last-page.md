# W51: an S3 listing that is cut before its first byte counts as an empty last page

**Found by** the regression test for [X3](bug-x3-cut-s3-connections.md), which has the details.

**Cause.** For a response without a `Content-Length` and without a body, the SDK returned a page with no objects and no successor. Objects were silently missing from the snapshot.

**Fix.** Each page is read inside the SDK's retry loop, and an empty body fails the attempt.

**Test.** `S3StoreTest.retriesAListingThatIsCut`.
