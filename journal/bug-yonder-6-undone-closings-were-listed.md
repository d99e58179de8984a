# yonder-6: closed orders listed closings that a recovery had undone

**Fixed.** Found on real processes by a model that tested the standby site. After a promotion and the lost site's backup, an open order was listed as filled.

**Cause.** The lookup of one order left out results in a lost range, and the list did not. The same held after any restore that lost data, if a ledger had the rows.

**Fix.** Both use `Results.isAmong`. An undone closing is left out even where the cutoff counts its fill in statements, since that order is open again or never was.

**Test.** `RecoveredRecordTest.eachClosingAroundAPromotionIsListedOnce`.
