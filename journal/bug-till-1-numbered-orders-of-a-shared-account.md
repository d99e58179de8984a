# till-1: an open order was looked up as cancelled, and then filled

Found by a model that tested shared accounts. A numbered trader gave an order a version 7 UUID, and the account was then made shared. A cancel of that ID got a final `not_open`, the lookup said `cancelled`, and the order traded.
Sent again after the change, the order was entered twice.

**Cause.** Only shared requests have rows in `RequestIds`. An ID without one was taken for an ID that had never come. A broker's orders had the same fault.

**Fix, under rules 8.** `NumberedOrders` raises the account's floor whenever a numbered request names an order by such an ID, so no copy is taken again. A cancel, an amend or a lookup of an ID without a row reads the account's open orders for it.
Once that order has closed, the lookup says `not_kept`, since the record has no IDs of numbered requests.

| Option | Why not |
| --- | --- |
| Give the open orders rows at the change of mode | Their fees so far are unknown, a broker's orders come later, and the record still could not find them |
| Raise the floor at the change of mode | Misses a client whose clock is ahead, or else refuses every order for 5 s |
| Index every such ID | A hash and a row on the path of each numbered order |

**Limits.** The search reads at most 1,000 orders, so that a trader cannot stall the group with it. Beyond them, a cancel gets `overloaded`, which is not final.
We first raised the floor to at most 5 s ahead, and a model that tested the fix had an order from a clock 12 s fast entered twice (parley-4). It now rises to any date up to 2 minutes ahead. An ID beyond that raises none, and can be taken again when its date comes.
The open orders of rules 7 are noted at the account's first shared request under rules 8. Without that, the search stopped at an older shared order, as the same model saw in the code. One that has closed before then is `not_found`.

**Cost.** A numbered order with a client order ID has its length compared. One with a version 7 UUID also has 12 digits parsed, and up to three words written.

**Tests.** `SharedAccountsTest.aNumberedOrderIsFoundAndCancelledByItsIdAndNotEnteredAgain` and `aNumberedOrderBehindTooManyOthersIsNotCalledClosed`.
