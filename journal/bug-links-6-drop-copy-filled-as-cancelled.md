# A drop copy showed a filled order as cancelled (links-6)

**Found by** a model that tested the clients and connectors.

**How it showed.** 4 of 10 lots were filled, and the trader replaced to OrderQty 4. It got OrdStatus 2 under the new ClOrdID. The drop copy had the same ExecID with OrdStatus 4, OrderQty 10 and the old ClOrdID.

**Cause.** Matching reports such an amend as a cancel. Only the trading session's ticket told the two apart.

**Fix.** Order management knows that the cause is the order's oldest amend. Under rules 6, for an account whose answers describe their orders, it sets a bit in the report and gives it the amend's client order ID, if there is one. Without a ticket that becomes ExecType D, like any other amend.

**Test.** `DropCopyTest.anOrderThatIsAmendedDownToItsFillsIsFilled`.

**Cost.** One more test of an account's flag for each cancel. Over WebSocket this `cancelled` now has the amend's `client_order_id`.

**Limit.** If the replace also named another price, the drop copy has the last price at which the order rested.

**Not chosen.** A drop copy could remember amends, but one that resumes between an amend's answer and its result would then tell it differently.
