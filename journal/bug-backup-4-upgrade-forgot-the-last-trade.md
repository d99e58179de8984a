# After an upgrade, bands and stops ignored the last trade

Found by a model that tested backups and upgrades. The last trade under 0.4.0 was at 100, and under a band of 5% a buy then traded at 1000.

**Cause.** Matching keeps a last price only since rules 5, and nothing gave it the earlier ones.

**Fix.** No machine has those prices, so they come from the record. `setup`, and so `up`, reads the trades backwards from their end and sends `SeedLastPrices`; `bands` and `change-tick` do so too if it is still due.
A book that has a price keeps it, and stops that the price has reached enter. A venue that comes straight from rules before 5 refuses stops, and bands without a reference, until then. One that comes from rules 5 cannot know how it began, so it is seeded too, but refuses nothing.
Refusing there would bar every venue's stops in a rolling upgrade. So `setup` is that upgrade's last step, and until then such a book stays as 0.5.0 had it.

It costs one reading of the whole record if some instrument has never traded. A cluster without a ledger has no record, and its books start without prices.

**Tests.** `SharedSettingsTest.afterAnUpgrade*` and `aSeededPrice*`, `LastPricesTest`.
