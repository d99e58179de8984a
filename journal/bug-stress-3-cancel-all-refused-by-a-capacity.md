# A capacity refused a cancel_all that had something to cancel

Found by a model that stressed the core. One matching group was down with a long queue. An account's second `cancel_all` was refused as `overloaded`, and its new order in a healthy group stayed.

**Cause.** A mass cancel also waits for the groups that have yet to commit the account's earlier cancels. That takes a place in their queues, so it was refused at twice `waiting_requests`, whatever it had to cancel.

**Fix**, in rules 6. It is accepted. Its answer is owed, which takes memory, and an account could alternate orders and mass cancels without end. So something must pay for the place.

| Option | Result |
| --- | --- |
| Refuse the account's new orders until the queue has room | The first fix ("Accept a mass cancel that has something to cancel, however full a queue is"). A model that checked the promises found that it broke one: other instruments trade while a matching group is down |
| Answer without waiting for the lost group | `accepted` would come while an earlier order can still trade |
| Leave it to the stream's disk budget | A few bytes of stream stand for an entry and a row of state, so memory would run out first |
| **Count it as an open order until it is answered** (`Overdrafts`) | Chosen. It cancels at least one order, and keeps that one's room. The capacity `open_orders` already bounds an account, and leaves room for others |

**Test.** `MassCancelTest.aFullQueueRefusesNeitherOneThatHasSomethingToCancelNorOrdersElsewhere`, and `waitingCannotFillTheQueueOfAGroupThatIsAway` for the bound and its release. Both fail with the first fix.

**Cost.** Each order reads the size of a table.
