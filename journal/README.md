# Journal

One file for each design decision: the problem, every option that was tried with its measurements, and the choice. Figures here
describe the build that they name; [Performance](../docs/performance.md) has the current ones. Code that is marked
*removed* was last present at commit c6bb435.

Each file `bug-ID-*.md` records one bug: who found it, its cause, the fix with the attempts that failed, its test and its cost. What it calls open or an expected failure was so when it was written; [Known issues](../docs/known-issues.md) has the current list. The letter of an id is
its class: W a wrong answer, L lost data, H a crash or hang, S a leak, X another broken promise, C a contradiction between pages, and K one that the project's own records named.
[cost-of-corrections](cost-of-corrections.md) times them together.
[contradictions](contradictions.md) records each case in which the documents disagreed, and the small observations of testers.

| Area | Entry | Subject |
|---|---|---|
| Input | [csv-reader](csv-reader.md) | CSV reader |
| | [scan](scan.md) | The scan's CPU time |
| | [parquet-reader](parquet-reader.md) | Parquet reader |
| | [sources](sources.md) | Delta, Iceberg and S3 tables |
| | [database-shards](database-shards.md) | Reading a sharded database table at one point in time |
| | [foreign-formats](foreign-formats.md) | What other systems record beside their values, and the last guesses of the CSV reader |
| | [earlier-snapshots](earlier-snapshots.md) | The migration of a snapshot of an earlier release |
| | [hung-disk-in-a-scan](hung-disk-in-a-scan.md) | Why a scan has no timeout |
| Encoding | [encoding-staging](encoding-staging.md) | Staging and digit templates |
| | [encoding-dictionaries](encoding-dictionaries.md) | Partitioned dictionaries |
| | [encoding-recovery](encoding-recovery.md) | Recovery of an encoding |
| | [encoding-reuse](encoding-reuse.md) | Reuse of encoded shards by later snapshots |
| Search | [search-order](search-order.md) | Search order, and narrow against wide shuffles |
| | [region-search](region-search.md) | The search by regions, and its first kernel |
| | [shared-plans](shared-plans.md) | The second kernel: shared plans and screens; the first complete runs at scale |
| | [kernel-module](kernel-module.md) | The kernel as a module, and replayed pivots as its benchmark |
| | [portable-kernel](portable-kernel.md) | The loops for any width of vectors and any number of columns, and what each change gained |
| | [bit-sliced-screens](bit-sliced-screens.md) | Wide tables and weighted thresholds for schemas with many small columns |
| | [kernel-in-whole-jobs](kernel-in-whole-jobs.md) | Where whole jobs spend their CPU time at each size, and what each change gained |
| | [kernel-on-real-workers](kernel-on-real-workers.md) | The profile of a worker among 32, cache lines, why screens passed too many pairs, and whether compression repays itself |
| | [fitted-weights](fitted-weights.md) | Weights that are fitted to a screen's table |
| | [cpu-time-of-pivots](cpu-time-of-pivots.md) | The pivots' profiles, what was tried, and what stands in the way |
| | [near-rules](near-rules.md) | Nearly true rules before the pivots, and proxies |
| | [candidate-lists](candidate-lists.md) | The low levels from a list of candidates |
| | [background-pass](background-pass.md) | The low levels beside the pivots, and the steps before the first pivot |
| | [route-budget](route-budget.md) | A budget for the routes of the low levels, and cheaper pilots |
| | [cold-pipeline](cold-pipeline.md) | The cold job: scan, encoding and single checks (*removed:* the seeding of sparse columns) |
| | [next-night](next-night.md) | Reuse of an earlier job, as a scope of the search |
| | [basis-search](basis-search.md) | Probes, the basis, and two-byte fingerprints |
| | [cost-model](cost-model.md) | One estimate of the regions as the budget of witnesses, probes and checks |
| | [sparse-columns](sparse-columns.md) | Work that follows the rows with a value |
| | [few-partners](few-partners.md) | Semi-joins and combined rows in groups with few partners; real tables against FDHits |
| | [maximal-witnesses](maximal-witnesses.md) | Maximal witnesses, and tables with small results but large lattices |
| | [rare-row-probes](rare-row-probes.md) | Probes of the rare rows of skewed columns |
| | [enumeration](enumeration.md) | Enumerating the result |
| | [enumeration-of-hard-covers](enumeration-of-hard-covers.md) | Bitmaps for small subtrees, cheaper joins, and wide tables |
| | [cover-compaction](cover-compaction.md) | Compacting the negative cover, and a cover of 200 million sets |
| | [pair-filtering](pair-filtering.md) | Filtering row pairs (*removed:* the trie and the pair scan) |
| | [join-validation](join-validation.md) | Hash joins instead of the prefix trie (*removed:* both) |
| | [validation-memory](validation-memory.md) | Bounding the memory of the search (*removed:* the trie) |
| | [recursive-joins](recursive-joins.md) | Joins on skewed and correlated columns (*removed:* the joins) |
| | [bands](bands.md) | Bands of levels, lanes, pilots and near-dependencies (*removed:* its band planner, and near-dependencies) |
| | [overlapping-waves](overlapping-waves.md) | Overlapping waves, stragglers and checkpoints |
| | [engine-limits](engine-limits.md) | The engine under faults, skew and small heaps |
| | [one-process-speed](one-process-speed.md) | Correlated columns and the cold JIT (*removed:* its changes to the trie) |
| Results | [result-file](result-file.md) | The result file and the result checksum |
| | [large-results](large-results.md) | Results of billions of items |
| | [storing-during-the-enumeration](storing-during-the-enumeration.md) | Copying a result while it is enumerated |
| | [result-listing](result-listing.md) | Listing millions of items in canonical order |
| | [result-ranking](result-ranking.md) | Ranking dependencies for the summary |
| | [result-diff](result-diff.md) | Comparing two results |
| | [accidental-items](accidental-items.md) | Telling real items from accidental ones (*replaced* by the next) |
| | [real-rules](real-rules.md) | Real rules of a dirty table, and the rows to blame |
| | [cost-of-real-rules](cost-of-real-rules.md) | Finding them beside the search, and what else had slowed short jobs |
| | [rule-jobs](rule-jobs.md) | Checks, listings and approximate search |
| | [listings](listings.md) | Listings at any size, conditions, and the previous snapshot |
| | [column-types](column-types.md) | Declared types in place of guessed notations |
| | [joins](joins.md) | Joins without common codes, and the ranking of foreign keys |
| Cluster | [transport](transport.md) | Transport between nodes |
| | [short-copies](short-copies.md) | A wrong answer from a miscompiled copy in the message codec |
| | [exchange](exchange.md) | The exchange against the network's limit, and one stage runner |
| | [pull-exchange](pull-exchange.md) | The design: reducers pull, sets and progress share a log, and heavy values are cells |
| | [exchange-on-32-machines](exchange-on-32-machines.md) | That exchange as built, its times against 0.4.0, and a design of narrow records |
| | [partial-records](partial-records.md) | Records without the columns of earlier pivots, and why the search stays exact |
| | [page-compression](page-compression.md) | Lossless compression of shuffled pages, and what a saved byte costs |
| | [time-at-full-size](time-at-full-size.md) | Where the time goes on 200 machines, by phase, beside the limits |
| | [sibling-cells](sibling-cells.md) | Cells that share their scans, stages and selections |
| | [idle-workers](idle-workers.md) | Group commit, compaction during the search, and the order of stages |
| | [memory-of-many-stages](memory-of-many-stages.md) | Why the main job ran out of memory, and the limit on concurrent packings |
| | [dividing-large-tasks](dividing-large-tasks.md) | Smaller block tasks, which gained nothing, and the gain of retained states |
| | [failure-detection](failure-detection.md) | Telling a busy link from a failed worker |
| | [raft-transport](raft-transport.md) | Ratis over the node transport |
| | [rejoin-guard](rejoin-guard.md) | Rejoining with an empty or old disk |
| | [watermark](watermark.md) | A record of commits on the workers, and epochs without clocks |
| | [deleting-paths](deleting-paths.md) | Every path that deletes or replaces a file, and on whose word |
| | [ratis-defects](ratis-defects.md) | The fixes that Ratis 3.3.1 lacks, and which of them apply |
| | [scheduling](scheduling.md) | Scheduling drivers and detecting failures |
| | [long-jobs](long-jobs.md) | Surviving the loss of a machine during a long job |
| | [checkpoint-log](checkpoint-log.md) | Progress in a replicated log, the estimate of the rest, and a cover beyond the heap |
| | [machines-come-and-go](machines-come-and-go.md) | Early third copies, the hand-over after SIGTERM, and new workers |
| | [slow-holders](slow-holders.md) | Finding a slow holder by its slices, and what faults cost with a core for each worker |
| | [random-cuts-on-48-workers](random-cuts-on-48-workers.md) | Jobs of each kind under lasting cuts, a wrong MTU and a slow disk |
| | [full-disks](full-disks.md) | Fewer open stages after a full disk, and which files displace which |
| | [time-left](time-left.md) | The estimate of the remaining time, timeouts that keep their levels, and results that fit no disk |
| | [versions](versions.md) | What identifies a build, and what is reused within it |
| | [snapshot-identity](snapshot-identity.md) | Answering for the right, whole snapshot |
| | [explicit-series](explicit-series.md) | The baseline of `row_count_change`, and its migration |
| | [file-sets](file-sets.md) | Which files form a table |
| | [memory-fairness](memory-fairness.md) | Sharing a worker's memory between users |
| | [small-jobs](small-jobs.md) | Small jobs on a shared cluster |
| | [many-workers](many-workers.md) | A thousand workers |
| | [gathered-tables](gathered-tables.md) | Small tables on a large cluster, and the burst of a short job |
| | [leader-overload](leader-overload.md) | Keeping the leader responsive under bursts |
| Clients | [api-client](api-client.md) | The HTTP API and its client |
| | [service](service.md) | Readers, sign-out, uploads, backups, certificates, a paused leader |
| | [user-ids](user-ids.md) | Grants and ownership by id, and token rotation |
| | [restore](restore.md) | Access after a restore, and uploads in backups |
| | [trust-model](trust-model.md) | Revoking keys, and what stays trusted |
| | [short-jobs](short-jobs.md) | Warm-up, which is two thirds of a job of two seconds |
| | [startup](startup.md) | Startup time and JVM options |
| | [export-limits](export-limits.md) | Exports that keep all keys, and state their limits |
| | [id-beside-name-with-typos](id-beside-name-with-typos.md) | The evidence for what an id determines (*replaced* by [real-rules](real-rules.md)) |
| Structure | [modules](modules.md) | Module boundaries |
| | [cluster-model](cluster-model.md) | One model of workers, failures, placement and memory |
| Testing | [planted-table](planted-table.md) | The planted table |
| | [second-source](second-source.md) | A second source for billions of items |
| | [history-test](history-test.md) | Checking the promises on real processes |
| | [checks-of-corrections](checks-of-corrections.md) | What independent tests found in the corrections of 0.5.0; the manual and the web page |
| | [release-check](release-check.md) | The independent check of 0.5.0 under faults |
| | [test-suites](test-suites.md) | One build, and one JVM for each test class |
| | [changed-search-tests](changed-search-tests.md) | Verdicts on changed tests of the search and the cache |
| | [baseline](baseline.md) | The baseline, and the first runs on separate machines |
| | [earlier-figures](earlier-figures.md) | Figures of earlier releases |
