# almanac-2: a younger group seemed to have passed every result

**Fixed.** Found by a model that tested [the cutoff](history-cutoffs.md). The faulty comparisons are older than that.

A venue was restored with no loss, and then given a second order-management group. That group's taker filled a maker of the first, while the bus of `trades-2` was stopped for 12 s. The maker withdrew the proceeds.
On real processes the statement had the withdrawal first, at a balance of -300, and `verify` passed. With no restore the order was right.

**Cause.** Readers take a group to have passed every result of a generation before that of its opening. But such a group starts with the new generation's IDs, while a lossless restore leaves those of the results as they were.
So the daybook did not wait for its trades. By the same comparison, a forced admission of that group dropped all its makers' later fills from statements. That half was shown only in a unit test.

**Fix.** The first group's opening must be beyond the result too, since its IDs jump exactly when the results' do. A fill is compared by its own generation, which every restore raises.
Stored daybooks are written again at the upgrade anyway. Starting such a group in the results' generation would not have helped the records that exist.

**Tests.** `DailyStatementTest.aMakerWaitsForTheTradesOfAGroupThatWasAddedAfterALosslessRestore` and `suchAGroupsMakersKeepTheirFillsAfterAForcedAdmission`. Both failed without the fix.
