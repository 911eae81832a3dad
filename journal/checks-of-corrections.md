# What independent tests found in the corrections of 0.5.0

The corrections of [types](column-types.md), [file sets](file-sets.md), [series](explicit-series.md), [watermarks](watermark.md) and [user ids](user-ids.md) were written side by side.
All 100 prepared cases passed on a build in which testers who had written none of the code found 21 faults and two weakened tests.

| Area | Cases | Finds | Their common cause |
|---|---|---|---|
| Types, series, exports | 4,435 fuzzed jobs against Python, 2,355 checks on simulated nights, 200 single probes | 10 | A declaration was applied where a value is read, but not to each literal, typed column, printed command and export |
| File sets and formats | 210 local cases, 36 snapshots on workers, 93 inputs against 0.4.0 | 6 | The rules saw only one worker's files, or only the names that a shell had expanded |
| Rollback, restore, upgrade | 39 faults under 4,604 writes, 25 scripted histories, 20 restores | 5 | A state that was empty or restored accepted any watermark |
| Histories under faults | 63,344 requests, 2,504 jobs, 88 faults; 84 jobs against 0.4.0 and DuckDB | None; the two tests | |

The fuzzed jobs and the random faults found nothing. Every find came from a probe that a reading of the code or the manual had suggested.
The worst was a regression: `deleted = 0` selected no row of a CSV column of `true` and `false`, where 0.4.0 had refused it. Removing a guess had also removed a refusal.

A second, much shorter round tried the fixes with about 130 commands and jobs, and found one upgrade step whose advice did not work. It hardly covered manifests, deletion vectors, five coordinators and `force-rejoin`.
One more leak came from a review: a coordinator that is not ready checks tokens against its old state, so its metrics now omit every user's series (`StaleMetricsTest` failed before).

## The manual

A reader who had seen only the README and `docs/` finished the tutorial and explained why a result is exact. Of that reader's 15 remarks, most were terms that a page used before it defined them.
`ManualTest` now runs the commands of the README and the tutorial, and checks every link.

## The web page

| Decision | Reason |
|---|---|
| "List rows" takes the NULL mode of its summary, and warns if that groups NULLs | A refusal made the button useless on exactly the items that the summary had shown. The API and the command line, which have no summary, still refuse |
| A listing has `matching_row_count` | The page had mixed the counts of all groups with the rows of a limited download |
| The page asks for the token only at the leader | A follower that still named the failed leader caused a second sign-in |
