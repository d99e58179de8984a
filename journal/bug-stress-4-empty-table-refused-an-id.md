# An empty note_bytes refused a client order ID

Found by a model that stressed the core. An account with 8,000 orders without IDs had its first ID refused as `overloaded`, with the table empty.

**Cause.** Nothing counted an account's IDs, so the check took each open order for one. It also left out the table's reserve, so an account stopped at a half and not at 62%.

**Fix**, in rules 6. `ClientOrderIds` counts each account's rows, and the check is the one that all shared tables use. IDs still leave the last 64 KiB to FIX's notes.
Rows from before rules 6 count for the table and not for their account, so an upgrade need not go through them.

**Test.** `ClientOrderIdsTest.ordersWithoutIdsDoNotCountAgainstTheirAccount`. The test of the largest holder now expects 62%, and a new one covers the 64 KiB.

**Cost.** One more lookup when an ID is admitted, added or removed.
