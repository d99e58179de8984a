# Each bust dropped a valid trade from `/v1/trades` (history-4)

**Found by** a model that checked the record of clients' requests.

**How it showed.** With 205 standing trades after 5 busts, `limit=200` gave 195.

**Cause.** The API keeps exactly 200 trades of an instrument. A bust took one out, and put none in.

**Fix.** The bust also reads again the minutes that can hold the next older trade. The candles' first and last IDs say which those are.

**Test.** `MarketHistoryTest.olderTradesTakeThePlacesOfBustedOnes`.

**Cost.** A bust of one of the latest trades scans the instrument's minute candles, and mostly reads one or two more minutes from a ledger. A trade that retention has deleted cannot come back.

**Not chosen.** Keeping spare trades only moves the limit: a sweep of any size can be busted.
