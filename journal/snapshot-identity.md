# Answering for the right, whole snapshot

## Problem

Three faults gave exit status 0 on other rows than the user meant. A request id was bound to a snapshot's name, so the nightly script
returned the old job after the files were corrected. Patterns took whatever the registered workers had, so an absent worker or an
unmounted disk gave a subset. A table without rows satisfies every item, so `diff --fail-on lost` passed.

## A repeated create

Only the chosen option was built and timed.

| Option | Verdict |
|---|---|
| Compare sizes and modification times | A rewrite can keep both, and stored snapshots have no times |
| Scan again and compare manifests | Parses and stages columns that nothing uses |
| Replace the snapshot if the files differ | A retry would delete what other users' jobs name |
| List and checksum the files; refuse a difference | Chosen. The first create does no more reading than before |

On 894 MB of CSV in the page cache, with two workers of two threads on a busy machine, and including the client's start, a first
create took 3.7 s (2.9 to 5.3) and a repeated one 2.0 s (1.9 to 2.9), in three alternating runs. A request that joins a running scan
is verified too, because a file may have been replaced after its scan.

A job's request id could have been refused on a re-created snapshot. It queues a new job instead, so the script needs no edit.

## The whole table

Always requiring `--expect-shards` is simplest, but burdens every small table. A size given to each coordinator or worker on its
command line needs restarts to change, so the size is replicated state. Removing a worker does not lower it.

"A match on every worker" misses one empty disk of two under `disk*/t/*.csv`. An unmounted disk leaves a directory, so every directory
that a wildcard enters needs a match. An empty partition is refused for the same reason, and needs the count. Release 0.5.0 replaced this check by a mandatory statement of the
files, whose opt-out `any` has no such check ([file-sets](file-sets.md)).

Content cannot tell a diverged replica from another shard. The evidence used is the number of copies with `--equal-files replicas`, and
equal file names without it. Two cases remain: without the option or a count, replicas with different names of which every one has
diverged; and with a count, one missing shard that offsets one diverged replica at another path. A manifest excludes both.
