# X3: cut S3 connections were not retried as documented

Found by an independent tester of the connectors. One cut inside a listing failed the command at once, and a download that was cut before its first byte used its four attempts within 0.04 s.

## Cause

The SDK does not retry a failure while it parses a response, and `S3InputStream` did not wait between attempts.

The regression test found a worse case. If a listing without a `Content-Length` ended before its first byte, the SDK returned an empty last page, so objects were silently missing.

## Fix

`ResponseBuffering` reads each page of a listing inside the SDK's retry loop, and fails the attempt if the body breaks off or is empty. Malformed XML is retried too. A download waits between attempts with the client's backoff, for 25 s and at
least four attempts. A response with the wrong range fails at once, since it is no transient fault.

## Tests

`S3StoreTest.retriesAListingThatIsCut` and `retriesADownloadThatIsCutRepeatedlyBeforeItsFirstByte`.

## Cost

A server that always answers with malformed XML is reported after 25 s.
