# K15: real and accidental items are misjudged

**Found by** the measurements in [accidental-items.md](accidental-items.md): 5 of 255 generated rules failed on more rows, and three real keys that share all
but one column count as accidental.

**Open, and not tuned.** Which items the schema intends does not follow from the rows. A month that is constant in the first half of a table cannot be told from a constant,
and three real keys with a common part look like a near key with three accidental completions. The rule against the latter removes six false keys of nycflights13-flights.

**What changed.** Every page and output was checked for wording that presents the judgment as exact. The exports already said "review before use". The web page's keys and
dependencies, the last line of `diff`, and the pages on results and on the nightly job now call it statistical, or say that it errs both ways. All reports share one
judgment ([W13](bug-w13-diff-misses-lost-key.md)), so an accidental key is at least a comment in the exports, and `diff --all` covers it.

**Test.** `HeuristicMissTest.enforcesThreeKeysThatShareAllButOneColumn`, which is expected to fail.
