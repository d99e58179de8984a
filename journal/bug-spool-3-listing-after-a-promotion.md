# spool-3: after a promotion, two groups listed one number as two instruments

Found by a model that tested a fix of [cellar-9](bug-cellar-9-listing-after-a-restore.md), which no release has. The keeper had a listing from `oms-2`'s log, but not from `oms-1`'s.
After the promotion, `oms-1` gave that number to another instrument, and a fill created one asset and destroyed another.

**Cause.** That fix assumed that only a forced admission lets `oms-1` lack what another group has. A backup is of one moment, but a promotion's cut need not be.

**Fix.** It was reverted.

**Cost.** cellar-9 is open again.

**Test.** `InterruptedCommandsTest.aNumberThatAPromotionKept*`.
