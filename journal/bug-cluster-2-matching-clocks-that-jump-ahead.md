# Matching's clocks jumped ahead, and moved entries to the next day (cluster-2)

Found by a model that tested the core. It is a hole in the fix of [D2](bug-d2-clocks-that-jump-ahead.md).

**How it showed.** Matching's clocks were 12 minutes ahead, across midnight, for 5 s. The trade made meanwhile, and all later entries of the day, were on the next day's statement.

**Cause.** A trade carries matching's time, but `ClockReturns` watched only order management's.

| Option | Why not, or why |
| --- | --- |
| Close as soon as a fill is dated ahead | If both groups were behind and matching is set first, that overrules right dates |
| Feed the times of receipts and fills to a second list of settings | Fills lag receipts, so a true correction looks like a return. And a late fill can follow the closing |
| **Close when a receipt after the last such fill agrees with this group again, on the setting that both had before** | Chosen. Sequences give the order, and the steady clock shows that it was matching that moved |

**Fix.** `TradeDates` notes those sequences, outside the replicated state. While matching is ahead and nothing is on its way there, the leader logs an `AskTime` each second, so a quiet market shows the return too. That needs rules 6.

A first draft also closed when order management itself had fallen behind and was set again, which an older test caught.

**Left.** As in D2, some member must have seen a receipt before the jump, and its host must not have rebooted since.

**Test.** `ClockReturnsTest.itClosesOnceMatchingsClocksAreBackAlthoughNothingTradesThen`. `groupsThatFallBehindAndAreSetOneAfterTheOtherCloseNothing` guards against the first option.

**Cost.** One comparison for each fill and each receipt.
