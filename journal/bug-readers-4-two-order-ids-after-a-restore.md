# After a restore, a drop copy and the trader give one order different OrderIDs (readers-4, open)

**Found by** a model that tested FIX and drop copies.

**How it shows.** Log on to account 3 over FIX with its trade key and with its watch key, and enter a buy that rests. Both call it `3-1`. Run `backup`, `down`, `restore --accept-data-loss`, `up` and `resume`. Log both on again with a reset, the drop copy with 8015=0, and fill the order from another account. The fill has OrderID `3-1` for the trader and `2-3-1` in the drop copy. Its ExecID and ClOrdID agree.

**Cause.** The trader's ticket keeps the generation in which the order was made. A drop copy has no tickets, and neither a report nor order management's row says when an order was made, so `Ticket.foreign` takes the report's generation.

**Why it is open.** No fix was tried, for lack of time. Order management would have to keep each order's generation, or each account's last request at each restore, and put it in reports and in `OmsReply.Order`, under new rules. Giving the trader's order the new generation too is easy, but changes an OrderID that the firm holds.

**Test.** `FixSessionTest.aSessionWithoutTheTicketGivesARestoredOrderTheSameOrderId`, which is expected to fail.
