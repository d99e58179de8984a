# trial-3: a market buy of 60 USD froze the account's whole million

Found by a model that made markets on 0.6.0. The bid right behind such a buy was refused as `insufficient_funds`. The manual said so, so it was a fault of design.

**Cause.** Order management freezes funds, but only matching knows where the band is. So a buy that named no cash took all of it.

**Decision.** Under rules 7 matching tells every group a *ceiling* for each book with a band (`PriceCeilings`), and the buy's cash is its lots at that price. Matching counts that cash down as before, so the reference matcher is unchanged, and no order can spend what is not frozen.

No exact bound exists: each order that is ahead on the way can move the band by its width. The ceiling is a quarter above the edge after one such move, and is told again once half of that quarter is used up.
A steady market therefore costs one notice a minute for each book that trades. That repeat also serves a group that was upgraded after matching, and one that lost a notice in a recovery, with no code for either.
I first left new groups to it as well, but a group that had yet to send an order then froze everything for its first market buy. It is now told with the states and settings.
A group with no ceiling freezes everything, as before.

| Option that lost | Why |
| --- | --- |
| Order management remembers its last fill | It sees only its own accounts' trades. With two groups the price would be stale for good, and buys would end early |
| A ceiling at the band's edge | A band of 10 bps is outrun by two orders on the way, and every trade would need a notice |
| Hold the account's later requests until the buy has ended | A market order would delay its own account's cancels |
| Forget the ceiling at a `bands` command, until matching answers | Only the first group passes the command on. The others would forget it after the answer had come |
| Ask matching first | A round trip more for each market buy |

**The price.** If two or more orders just ahead take the market beyond the ceiling, the buy ends as `cash_spent`, where it used to go on to the band's edge. A trader who wants that names the cash.
The ceiling falls only with the repeat, so for a minute after a crash it is higher than it need be.

**Tests.** Four in `MarketsTest`, from `aMarketBuyFreezesOnlyABound...` on.
