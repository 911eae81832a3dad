# H73: one worker whose S3 connections are silent stalls a job for seven minutes

## Seen

An independent tester of the clients let one of three workers reach MinIO through a proxy that accepts connections and stops forwarding, and joined a snapshot of six small CSV objects.
The manual says that a fault of S3 is retried for about 25 s, and the other workers should then read the objects. The join took 416 s, and failed under `--timeout 150s`.
If the proxy reset its connections instead, the join completed in about 25 s.

## Cause

`S3Clients` bounded the number of attempts, 12, and not their time. Each waited for the socket timeout of 30 s, and no other worker was tried meanwhile.

## Fix

A request now has 45 s for all of its attempts, after which the tester's join took 47 s. That alone was not enough: each object waited for its own retries, two at a time,
so a join of 300 objects exceeded 150 s even under resets. After a request has failed for 15 s or more, during which none to its bucket succeeded, the process now fails further requests to that bucket at once for 5 s (`BucketHealth`).
The driver thus learns of all of that worker's objects together.

## Tests

`S3ClientsTest` was the expected failure. It derives the longest time of a request from the client's configuration. `BucketHealthTest` covers the period without requests.

## Cost

A request that gets no answer twice now fails, and a process resumes up to 5 s after the end of an outage.

## Still open

A tester of the fix found that a listing returns to the silent worker: `RowReader.callFirstCopy` asks the holder of the codes first for every batch. A listing of 2.4 million rows took 104 s instead of about 20. Sorting a worker last once it has failed a read should end that, and has not been tried.
