# brink-6: other accounts' traffic made a first cancel `too_old`

Found by a model that tested the limits. While the table of IDs is half full, IDs are forgotten after 15 s, and the account's floor rises to their dates. A cancel from a phone whose clock was 30 s slow was below that floor.

**Fix, under rules 8.** The floor exists because a forgotten ID may have been used. `LateCancels` proves otherwise for two kinds of request: a cancel whose order has had none, and a cancel-all that is dated later than every earlier one.

The finder proposed to take any cancel of an open order, since a second one does no harm. But a cancel that was refused for good, or was itself cancelled, would then have taken effect after all.
Our first version still had the second of those holes. IDs that a cancel has overtaken are now noted too.

An ID from before a recovery or before rules 8 gets no such proof. A client that uses one ID for an order and then for a cancel could, after 15 s, have both taken.

**Tests.** `SharedAccountsTest.aFirstCancelFromASlowClockIsTakenOnceInACrowdedTable` and `aCancelThatWasItselfCancelledStaysOut`.
