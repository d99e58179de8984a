# till-8: mass cancels made every other shared account `overloaded` for 15 s

Found by a model that tested shared accounts, and again, as keel-3, by one that tested the core. An order's ID rejoins the queue of recent IDs when the order closes. Thousands that closed together made the queue longer than its room, although no memory had been added, and `hasRoomFor` refused everybody.

**Fix, under rules 8.** `SharedOrders` counts the IDs that have rejoined the queue, and they are left out of its length. They still count against their own account.

Forgetting them at once would have sent the lookup that follows each cancel to the record, which lags.

**Test.** `SharedAccountsTest.ordersThatCloseTogetherLeaveOtherAccountsTheirRoom`.
