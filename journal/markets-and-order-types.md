# Bands, auctions, order types and watchers

## Bands

| Option | Verdict |
| --- | --- |
| Refuse in order management | It does not know the last trade of another group's accounts, and what it knows is late |
| Let an order rest at the band's edge | The venue would change a trader's price |
| **Trade up to the edge in matching, and cancel the rest** | Chosen. Nothing rests on the wrong side, so every trade is within the band |

Setting a band cancels what rests beyond it at once, for the same reason. Sizes need no price but the order's, so order management refuses by them.

Every order-management group keeps an instrument's settings, but only the first tells matching. So matching hears them in one order.

## Auctions

`Uncrossing` pairs bids with asks, best first, and so finds the price in one pass over the orders that trade. Matching runs it over orders, and
market data over levels. `ReferenceAuction` tries every price instead, and the property tests compare the two. The indicative price is worked out by whoever has the
book, so an auction costs matching nothing for each order. The `status` channel asks matching once a second: a new kind of book change would stop readers of 0.4.0.

A tick is never changed in place, since every price in the log counts ticks. The instrument is delisted, and its symbol listed again.

## Orders

A market order needs a band, because nothing else bounds its loss. A market buy freezes cash and not a price times a quantity, so matching
counts its cash down. The price field carries the cash.

These depart from [the layout](layout-of-rules-5.md):

| There | Built |
| --- | --- |
| An order in order management has an extra row | It has none. Bit 31 says that the price word holds cash, and only matching knows stops and expiries |
| Expiries go by group, each with a sequence | They go by time, account and request, under the last sequence. Bit 6 of `Addressees` marks a result that no request of its group caused |
| | Bit 7 of a result's head marks an auction's fill |

## Watchers

A watcher puts nothing into the log. It asks for the account's last report and follows the reports stream from there, so it cannot oust or slow
the trader. Revoking a watch key writes one unnumbered report, at which the account's watchers ask again whether their keys are good.

| A drop copy's sequence numbers | Verdict |
| --- | --- |
| Stored as notes, as a trader's are | Each watcher would write to the log, and take room from the trader |
| **Reset at each logon, which names the last report** | Chosen. It is the same session code with a keeper that keeps nothing |

## Not built

- Client order IDs over WebSocket. They would have to be in the log to outlast a gateway.
- New orders in a drop copy. An `accepted` report does not hold the order's terms.
