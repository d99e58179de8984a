# yonder-6: closed orders listed closings that a promotion had undone

**Fixed for new promotions.** Found on real processes by a model that tested the standby site. After a promotion and the lost site's backup, an open order was listed as filled.

**Cause.** The lookup of one order left out results in a lost range, and the list did not.

**Fix.** The list leaves out each lost range that ends where a promotion's [interim life](bug-yonder-4-a-promotion-wrote-in-the-old-life.md) begins. A promotion's cutoff counts none of those results.

The first fix left out every lost range (b440132b). That broke `LostListingsTest`, and the promise that what a restore has undone stays listed as far as its cutoff counts it. The test was right, and is unchanged.

**Open.** A restore whose cutoff leaves rows out still lists their closings, if a ledger has them. So does a promotion by 0.7.0 that had no order on its way. A cutoff names IDs of trades and changes, and a closing has neither, so a fix must have the restore note how far it counts each group's results.

**Tests.** `RecoveredRecordTest.eachClosingAroundAPromotionIsListedOnce`. Its `aClosingThatARestoreHasUndoneAndNotCountedIsLeftOut` is expected to fail.
