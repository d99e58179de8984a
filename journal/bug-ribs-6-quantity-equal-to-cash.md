# A quantity that equalled the cash passed the limit (ribs-6)

Found by a model that tested [the fix of J17](bug-j17-small-cash-buy-too-large.md), which caused it. It is in no release.

**How it showed.** Under a greatest quantity of 10, a market buy of 500 lots with cash of 500 was accepted and reduced to 10. With cash of 501 it was refused as `too_large`.

**Cause.** Order management knew a buy by cash alone only by those two numbers being equal.

**Fix.** Where a FIX or WebSocket trader has named such a quantity, the gateway puts a mark in the request's addendum, and rules 6 judge it like any other.
The Java client and the binary protocol cannot leave the quantity out. There, as in 0.5.0, equal numbers are the way to ask for a buy by cash alone.

| Other option | Why not |
| --- | --- |
| A bit in the options | Rules 5 refuse it, and it is content: a resend across an upgrade would get `other_content` |
| Mark the buys by cash alone instead | Clients of 0.5.0 would have theirs refused again |
| Refuse in the gateway | Sizes would have two owners |

**Cost.** One byte for such an order. Over FIX it waits for its session's save, since the mark takes the place of its memo.

**Tests.** `OpenVenueTest.aQuantityThatEqualsTheCashIsStillAQuantity`, on real processes, which fails if the mark is ignored. `MarketsTest.aBuyThatNamesTooGreatAQuantity...` now sends the mark.
