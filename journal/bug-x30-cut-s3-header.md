# X30: an S3 response that was cut in its header was not retried

Found by an independent tester of the fixes to the connectors; the rest of X3. A GET failed with "did not return the requested range", which was a regression, and a HEAD with a `NullPointerException`.

## Cause

`HttpURLConnection` takes the end of a connection for the end of the header. A wrong length was a final error, and the fields of a HEAD response were trusted.

## Fix

A GET is retried if its length is absent or too small; a larger one shows a store that ignores ranges. A HEAD is retried unless it has a length and an ETag with balanced quotes. So is
any response with an incomplete status code, for which there is no test.

A HEAD that is cut between the digits of a last `Content-Length` looks complete, and only a prefix of the object would be read. Each GET therefore compares the size with the total
of its `Content-Range`. That case is a refusal, and not a retry.

## Tests

`S3StoreTest.retriesADownloadWhoseContentLengthIsMissingOrCut`, `retriesAHeadRequestWhoseHeaderIsCut` and `refusesAnObjectThatIsLargerThanItsListedSize`.

## Cost

A store that never sends these fields fails after the retries, about 25 s, instead of at once.
