# `/v1/fills` called an auction's seller a maker (links-8)

**Found by** a model that tested the clients and connectors.

**How it showed.** Start a cluster, run `add-api`, fund accounts 1 and 2, and run `auction --instrument 1`. Account 2 sells one lot at 100 and account 1 buys it. Run `resume --instrument 1`. The seller's `fill` has `maker: false`, and the same trade in its `/v1/fills` has `maker: true`.

**Cause.** `AccountHistory.Pager.sideOf` went by `Trade.takerBuys`. A matching result says that it is an auction's, but `Settlement.emitTrade` did not pass that on.

**Fix (rules 6).** `Trade` has the flag, as a last field that is left out when false. The ledgers store it in a new column, `auction`, since they rebuild the stream byte for byte. `Bust` carries it into the changes stream, from which `/v1/busts` rebuilds a fill.

**Cost.** An auction's trade is one to three bytes longer. A PostgreSQL ledger that may not alter its tables needs `ledger-schema` at the upgrade. Trades from before rules 6 keep their bytes, so their seller is still called a maker.

**Test.** `ApiTest.neitherSideOfAnAuctionsTradeIsItsMaker`, which was expected to fail until now. It also busts the trade, and verifies the ledger against the stream.

**Not chosen.** The record of requests has each fill's liquidity, but it is not kept for as long as trades are. A third value of `taker_side`, or another column in the CSV of trades, could break the programs that read those.
