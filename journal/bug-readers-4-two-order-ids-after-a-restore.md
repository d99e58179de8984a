# After a restore, a drop copy and the trader gave one order different OrderIDs (readers-4)

**Found by** a model that tested FIX and drop copies.

**How it showed.** Log on to account 3 over FIX with its trade key and with its watch key, and enter a buy that rests. Both call it `3-1`. Run `backup`, `down`, `restore --accept-data-loss`, `up` and `resume`. Log both on again with a reset, the drop copy with 8015=0, and fill the order from another account. The fill has OrderID `3-1` for the trader and `2-3-1` in the drop copy. Its ExecID and ClOrdID agree.

**Cause.** The trader's ticket keeps the generation in which the order was made. A drop copy has no tickets, and neither a report nor order management's row said when an order was made, so `Ticket.foreign` took the report's generation.

**Fix (rules 6).** At a restore, order management notes the last request of each account that has open orders (`RestoredAccounts`). In a later generation, a FIX logon asks for those notes, and an order's request number then gives its generation.

| Option, on paper | Why not |
| --- | --- |
| Keep a generation in each order, and in its reports | Every order would pay for a fact that changes only at a restore |
| Give the trader's order the new generation too | It changes an OrderID that the firm holds |

**Cost.** One more query for each FIX logon after a restore, and a table row for each such account and restore. A backup from before rules 6 gets no notes, so its orders behave as before.

**Tests.** `FixSessionTest.aSessionWithoutTheTicket...` was expected to fail until now. `DropCopyTest.anOrderKeepsTheOrderId...` follows three orders through two restores on real processes. Without the fix, its drop copy says `3-1-1` for `1-1`.
