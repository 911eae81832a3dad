# W12: `row_count_change` compared with another table, a later night, or nothing

**Found by** an independent tester of rules and listings.

**How it showed.** `depot-12-2027-01-07` lost 90% of its rows and passed against `depot-47-2027-01-07`. `shipments20270107` was skipped every night. A late load was
compared with the following night. Running the nightly script again undid an accepted change.

**Cause.** One pattern removed every trailing number from a name, and needed a separator. A series was ordered by creation time. Only a snapshot's latest check counted.

**Fix.** `SeriesName` is the one place that splits a name into a table and a version, and `BaselineSelector` the one that chooses. A series is ordered by version.
A plain number is no version: nothing tells `load-41`, `load-42` from `depot-12`, `depot-47`, so such names are refused with advice once both exist. An acceptance
is recorded apart from the job ([W26](bug-w26-row-count-baseline.md)), and the accepted snapshot is then compared with itself, so that the script goes on to profile it.

**Rejected.** Telling tables apart by their schema or paths: depots share a schema, and each night has another path.

**Tests.** `RowCountChangeTest`: `separatesTablesWhoseNamesHaveANumber`, `recognizesASeries`, `refusesNamesThatMayBeTablesOrVersions`, `comparesALateLoadWithTheDayBefore`,
`keepsAnAcceptanceWhenTheCheckIsRepeated`.

**Cost.** A series numbered `load-41` must become `load-v41`, or name its previous snapshot. Such names are also separate tables in the metrics and in `foreign-keys`.
