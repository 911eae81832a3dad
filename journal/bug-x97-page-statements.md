# X97: false statements and dead ends on the web page

**Found by** an independent tester, in Chromium on a real cluster.

## False statements

The tests are in `WebStatementsTest`, and the banner's in `WebRulesTest`. Most causes are of one kind: a text for the usual case was also shown where the page did not know it to be true.

| Symptom | Cause | Fix |
|---|---|---|
| "Dependencies so far 0" beside checked levels, after a driver's loss | The levels were the interim result's, and the counts the new driver's | No number until the driver has caught up |
| A full bar after 10 of 78 s | The bar showed pivots, which are no measure of time | It is filled only while the driver has an estimate (X96) |
| "None found." without a search for rules | One text for every empty list | "Not checked" or "None is known" while rules may be missing |
| "Every listed item holds" above broken rules | The banner predates real rules | It excepts them, as does the interim card |
| "Rows to blame: 0" and "Keep: yes" for 50 duplicates | The listing's `_keep` means only "not to blame" | Such rows are "undecided", which is explained, and the check's largest count is given as a lower bound |
| "does not hold" for a rule that holds unless its LHS is NULL | Explain has no mode that skips NULLs | It says so if the only violating group has a NULL, or the job has counted that rule |
| "no earlier job has a file in common" after a cancelled one | The message omitted two of the conditions | It names them |
| A job on some columns looked like one on all | | A mark in the lists, and the names on its page |
| A dead worker's reservation; "3 of 3" with a declared size of 5 | | No figures; the larger of the two counts |
| "No item matches" past the end; only 10 jobs of a snapshot | | Both say so. The tables of approximate items and foreign keys had the first fault too |

**Rejected.** Counting the rows that must go from the listing: the page has only its first rows, and a row in groups of several rules makes the exact number a vertex cover.
A second Explain with distinct NULLs: it costs a scan, and NULLs on the right break it too.

## Dead ends

The tests are in `WebFailoverTest`, over HTTPS, and `WebUploadTest`.

| Symptom | Cause | Fix |
|---|---|---|
| After a moment offline, "Continue on" signed out and led to a follower that waited for good | The follower never redirected to the leader that the browser had lost | The link first asks the present coordinator. A follower that still names that leader after 5 s redirects |
| Sign in retried a dead leader without a link | The page learned the addresses only after a sign-in | `/health` has `coordinator_urls` |
| "already exists" after a lost response | No `request_id` | One derived from the file's modification time. The leader compares the content |
| Two Cyrillic file names gave one snapshot name | Letters outside ASCII were dropped | A hash for each such word, so the table's name is the same on each date |

**Rejected.** `Idempotency-Key` for the upload: it is bound to the credential and would live in one document, and a change of leader, the commonest cause, ends both.
Addresses in `localStorage`: a first visit has none.

## Messages

`--skip-footer` is named when it leaves no content. A PNG is refused for its NUL bytes, not its encoding. A leader's `unavailable` advises another try. A date and a timeout out of range name their fields.
Keys to extract may have spaces, and their order is explained. Names show the spaces that a browser collapses. "Profile fewer columns" is advised only if the search was cut before its last level.
A job that was answered from another shows no bytes. A slow Submit or Delete does not leave the view that the user has opened meanwhile.

**Cost.** `/health`, which needs no token, names every coordinator's address, and not only the leader's. A repeated upload sends its file again. "Continue on" waits up to 3 s for a paused leader.
