# Contradictions between the documents, and small observations

A review of release 0.3.0 listed where its pages contradict each other (C), and where they promise less than the requirements (G). The cases ran on the code of 0.4.0, with one coordinator and three
worker processes on one machine, unless a row names a test or says that nothing ran.

## Contradictions

| Id | Ran | Saw | Changed |
|---|---|---|---|
| C1 `--fail-on never` | `result diff` against a table of one row | "Inconclusive", and status 0 | The code keeps the stronger promise. `results.md` names the exception |
| C2 API stability | A diff of `openapi.yaml` against 0.3.0 | No operation or field is gone | Nothing; see [K47](bug-k47-api-stability.md) |
| C3 Full disk | `FullWorkerDiskTest`, `FullCoordinatorDiskTest` | `partial` for a worker's disk, but `failed` for the coordinator's | The code: [X42](bug-x42-full-coordinator-fails-search.md). `encoding.md` took the failure of a run for that of its job |
| C4 Cost of a crash | Killed the driver's worker again and again | `failed` with `driver_lost` after the 20th kill | The README. The leader cannot tell whether the job crashes its workers, and without a limit one job could do so forever |
| C5 Held or failed | A join on a changed file; jobs on an upload without copies | The join is held. On the upload, a job that must encode is held, and one that must read rows fails, some with `invalid_input` | The code: [X39](bug-x39-lost-upload-as-invalid-input.md). `uploads.md` tells the two cases apart |
| C6 Who reads a status | `job status`, `cancel` and `delete` as a reader; `status` as another user | Only the reader's `status` is allowed | `operations.md` |
| C7 Old result files | `ResultDiffTest`, on the stored version 1 file | It is compared | Nothing; see [K48](bug-k48-diff-refuses-old-results.md) |
| C8 `--expect-shards` | `snapshot create` without it and without a declared size | Refused for workers' files; accepted for S3, whose listing does not depend on the workers | `cluster.md` |
| C9 Interim levels | 20,000 x 30 random values, and the next night with 1,000 more rows | The first job had levels 0-6 after 24 s, and ended after 38 s. The second had only level 0, and ended after 7 s | The code: [C9](bug-c9-next-night-has-no-low-levels.md) |
| C10 Exact counts | The summary as JSON | Each group has `exact`. By the code, text shows `?` where it is false | `results.md` names the flag |
| C11 Shards | A CSV file of 250 MB | One shard on a worker's disk, and two in S3 | `cli.md` |
| C12 Error codes | Refused requests and failed jobs; read `ErrorResponse` | Codes are in lower case, and the three omitted ones map to 503 | `api.md`, `guarantees.md` |
| C13 `/ready` | A request to a leader; read `getNodeStatus` | 200. It requires both conditions | `openapi.yaml` |
| C14 Exceptions | A JSON body of 5 MB and an upload of 6 MB; `ReleaseFormatTest`; a search for the admin token | 413, and success. Old results open. Token files have mode 0600, and no log or argument has the token | `operations.md`, `scheduling.md`, `cluster.md`. The example that redirects a token sets a umask |
| C15 Prerequisites | The launcher without coreutils on the `PATH` | It misses `mkdir`, `stat` and `touch` | The README |

## Less than the requirements

| Id | Ran | Saw | Changed |
|---|---|---|---|
| G1 Scale | Nothing: it needs 200 machines | | Open: [K41](bug-k41-full-scale-not-shown.md) |
| G2 Completeness | As for C3 | A full disk gives `partial` without any crash | Nothing. A result can exceed every disk: [K29](bug-k29-oversized-searches.md) |
| G3 Subsets | A directory that lacks one of four files | Accepted; refused with `--expect-shards 4` | Open: [K3](bug-k3-missing-shard-file.md) |
| G4 Refused or held | A job with a timeout while a shard's worker is dead | `held`, then `partial` without any item, naming the shard. Nothing ran on a subset | `guarantees.md` says which levels it has |
| G5 Listed levels | A listing of a `--max-lhs 1` job | `Keymine-Checked-Level: 1`, and the levels on standard error | Nothing; see [K44](bug-k44-unmarked-partial-listings.md) |
| G6 Restarts | `ToleranceLimitTest` | Its expected failures still fail | Open: [K26](bug-k26-running-majority-waits.md) |
| G7 Silent loss | `LogEndTest`, `ToleranceLimitTest` | A lost end of the log is noticed. A majority of old disks is not | Nothing; see [K17](bug-k17-lost-end-of-log.md), and [K18](bug-k18-too-many-lost-disks.md), which is open |
| G8 Stored wrong results | `ReleaseFormatTest` | Their jobs have `result_warning` | Nothing; see [K2](bug-k2-stored-results-of-faulty-releases.md) |
| G9 Gathering | 6,000 x 4, and 1.5 million x 6 | One worker received the 24 kB of the first. Each received 24 to 27 MB of the second | Nothing. No node has to hold a table, and `--reducers` turns the shortcut off |
| G10 Skew | The second table has one value in 30% of a column | That balance, and `complete` in 2 s | `guarantees.md` states it |
| G11 Named snapshots | Appended to a file after `snapshot create` | A profile completed on the scanned rows, and a listing was held | Nothing. No job mixes versions. `profile PATH` stores no job to bind |

## Exemptions of the history checker

Each of the four had a doctored history that `HistoryCheckerTest` rejects. With all four granted without evidence, 20 cases fail, at least two for each.

Their other conditions had no test: `expect_shards` for an omitted worker; a disk fault, the kind of job and the audit's rule for a lost upload; and the snapshot, the counter and the kind of job
for copies. With those removed from the checker, all earlier cases passed. Seven new ones fail.

## Observations that testers made once

| Observation | State |
|---|---|
| Metrics of a former reader; a derived session | [S4](bug-s4-metrics-of-former-reader.md), [S5](bug-s5-derived-session.md) |
| NaN in a `double[pyarrow]` column | `python.md` defines NULL by `isna()`, as the client does |
| Python retries a directory as a connection failure | Refused at once: `test_refuses_a_directory_without_retries` |
| 500 for a column name of 21 million characters, and for a glob with 20,000 `{,}` | No longer: 422, and a snapshot |
| `job result` of a listing ignores options | Repeated: [X41](bug-x41-misleading-listing-commands.md) |
| `snapshot create` exits with 1 while a worker is down | Repeats, and is right, since a retry can help. `nightly-job.md` says so |
| A listing exits with 2 at its timeout | Repeats, also in one process, and as `rules.md` says. `cli.md` now does too |
| Types and values in listings; omitted dependencies of a contract | [W18](bug-w18-listing-values-and-order.md), [W27](bug-w27-contract-omits-dependency.md) |
| `violations --limit` needs scratch space for all violating rows | Not run. `rules.md` states that their positions are sorted on disk |
| A truncated last Delta commit | [W25](bug-w25-damaged-delta-table.md), [W43](bug-w43-truncated-delta-operations.md) |
| Exhausted heaps; the end of the expiry thread | [H8](bug-h8-round-heap-overflow.md), [H9](bug-h9-equal-rows-on-one-reducer.md), [X23](bug-x23-expiry-thread-full-disk.md) |
| A job ends `partial` under a timeout that is barely enough | Not run. The search reserves the last of its time for single levels |
| 5,000 rows of 37 random bits run for minutes | `partial` with levels 0-6 at `--timeout 20s`; compare [K29](bug-k29-oversized-searches.md) |
| `cluster start` starts a removed worker again, and cannot shrink a cluster | Repeats, and `cluster.md` now says so. Snapshots were refused, both with its files moved and with them copied. Skipping an unregistered worker was rejected: one that never started looks the same |

## Suspected faults that are none

| Suspicion | Saw |
|---|---|
| A deleted job is named as `previous` | It is, while an equal job keeps its result: it did the search that is reused. Once both are deleted, nothing is reused, and `--previous` refuses the deleted id. `nightly-job.md` says so |
| The repair of an upload retries all workers when all fail | It tried each of two failing workers once in each round of 3 s, and made both copies in the first round after they recovered. A backoff would prolong the time with one copy |
