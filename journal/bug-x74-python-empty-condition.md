# X74: Python did not say that a listing's condition selects no row

**Found by** reading the code, as a lead; the rest of [X41](bug-x41-misleading-listing-commands.md).

**How it showed.** With a typo in `where`, `violations` returned no rows, as for a rule that holds.

**Cause.** The client did not read the listing's `selected_row_count`.

**Fix.** `Violations` has that count, and `Client.violations` issues the command line's message as a `UserWarning` if it is 0.

**Test.** `test_warns_if_a_listing_selects_no_row` failed before the fix.

**Cost.** A program that turns warnings into errors now fails on such a listing.
