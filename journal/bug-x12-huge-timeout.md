# X12: a huge `--timeout` gave an `ArithmeticException`

**Found by** an independent tester of the search: `profile --timeout 999999d` exited with 1 and `long overflow`.

**Cause.** `profile` in one process does not pass the API's range check, and the search converts its timeout to nanoseconds, which end at 292 years. The other duration
options had no upper limit either.

**Fix.** The converter of all duration options reads anything above 36,500 days as 36,500 days. A refusal would have broken scripts that write a huge value for "never". The
API still refuses a timeout above 365 days, and names that range.

**Test.** `OptionParsingTest.limitsADurationToWhatNanosecondsCanExpress`, which failed with `long overflow`.
