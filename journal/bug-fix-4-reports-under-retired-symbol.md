# Reports named an instrument and an asset by a stale or a later name (fix-4, fix-10)

**Found by** a model that tested FIX.

**How it showed.** After `change-tick`, a trader who had been away got an earlier fill under `RETIRED.1`, while its drop copy had the same ExecID under `I1`. After `add-asset` named a listed asset, fees still had the currency `1`.

**Cause.** Gateways looked up today's symbol when they sent a report. Their copy of the listings was read again only when the number of instruments changed.

**Fix.** The pages of instruments already say which instrument took whose symbol. `Listings` follows those moves, and reports use `Listed.tradedAs`. Lists of open orders and market notices keep today's name, because a request needs that. The venue's summary now counts asset definitions, and a change of that count has the copy read again.

**Test.** `ListingsTest`, `DropCopyTest`.

**Cost.** One more field in the venue's summary. Each `add-asset` makes every gateway read the instruments again.

**Limit.** Symbols that moved before rules 5 have no recorded move, so their old reports still say `RETIRED.N`.
