# K44: partial listings do not state their checked levels

**Found in** the manual, by a review of the promises against the brief.

**How it showed.** `canonical`, `jsonl`, `csv` and `columns` have no line for the checked levels. The command line printed them on standard error, but an
HTTP client needed a second request, which for an interim result could describe another version. Python had them only in the raw status.

**Fix.** The four routes of a profile send `Keymine-Checked-Level`, from the file that they send (see [W8](bug-w8-interim-state-header.md)). Python has
`checked_levels`. A marker line in the body was rejected: programs compare and parse these bytes.

**Tests.** `ApiServerTest.describesTheResultThatItSendsAndNotTheJobsLaterState`, and `test_states_the_checked_levels_of_a_partial_result`.
