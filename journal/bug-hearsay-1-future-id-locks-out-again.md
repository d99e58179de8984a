# hearsay-1 and till-7: an account was locked out again after `--forget-future-ids`

Found on real processes by two models that tested shared accounts.

**How it showed.** An order rested from a time when the date was ahead. Two minutes after it closed, every request of its account got `too_old`, cancels included.

**Cause.** `RequestIds.sweep` spared a row only if it had become recent in the future. Closing made the row recent at the true time, and forgetting it raised the floor to the ID's false date.

**Fix.** From rules 8, the sweep also spares a row whose ID is dated in the future.

**Test.** `SharedAccountsTest.anOrderFromAWrongDateThatClosesLaterDoesNotRaiseTheFloorAgain`.
