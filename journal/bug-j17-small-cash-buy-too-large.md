# A small market buy by cash was refused as too large (J17)

**Found by** a model that read the [fix that made such buys keep to the greatest quantity](bug-cash-buy-passes-greatest-quantity.md).

**How it showed.** Under a greatest quantity of 10, a buy with cash for two lots was refused as `too_large`.

**Cause.** Order management does not know the book's prices, so it judged the most lots that the cash could buy at one tick.

**Fix (rules 6).** It accepts the buy, and sends it on with the greatest quantity and a mark. Matching first writes an ordinary `reduced` result for the lots beyond that. From then on it is a buy that names both cash and quantity, also while it waits as a stop.

| Other option | Why not |
| --- | --- |
| Cut the quantity in order management alone | The record, FIX tickets and traders would count lots that no result ever ends |
| Give each book its greatest quantity, and stop the sweep there | Sizes would have two owners, to be kept in step through upgrades and forced admissions. No reason for a cancel fits, and clients of 0.5.0 can read no new one |
| Judge the cash by the band's lower edge | Sells may rest below the band |

**Tests.** The two in `MarketsTest` with `ByCashAlone`.

**Cost.** One more result and report for such a buy, and one test of a bit for each order in matching. A large buy by cash alone now buys the greatest quantity, where it was refused.
