# A capacity refused a cancel_all that had something to cancel

Found by a model that stressed the core. One matching group was down with a long queue. An account's second `cancel_all` was refused as `overloaded`, and its new order in a healthy group stayed.

**Cause.** A mass cancel also waits for the groups that have yet to commit the account's earlier cancels. That takes a place in their queues, so it was refused at twice `waiting_requests`, whatever it had to cancel.

**Fix**, in rules 6. Simply accepting it would let one account fill the queue without end, by alternating orders and mass cancels. So it is accepted, and the account's new orders are then refused until that queue has room.
The account has nothing more to cancel meanwhile, so it takes one place beyond the limit. A refused order can be sent again, where a refused cancel leaves a risk.

**Test.** `MassCancelTest.aFullQueueRefusesTheOrdersAfterOneThatHasSomethingToCancelAndNotItself`. The test of the bound now expects that one further place.

**Cost.** Each order reads the size of a table. An account that has overdrawn cannot trade in the healthy groups until the lost one returns.
