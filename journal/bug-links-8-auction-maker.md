# Open: `/v1/fills` calls an auction's seller a maker (links-8)

**Found by** a model that tested the clients and connectors.

**How it showed.** Start a cluster, run `add-api`, fund accounts 1 and 2, and run `auction --instrument 1`. Account 2 sells one lot at 100 and account 1 buys it. Run `resume --instrument 1`. The seller's `fill` has `maker: false`, and the same trade in its `/v1/fills` has `maker: true`.

**Cause.** `AccountHistory.Pager.sideOf` goes by `Trade.takerBuys`. A matching result says that it is an auction's, but `Settlement.emitTrade` does not pass that on.

**Fix.** None yet. The code was read and no change was tried, because it alters the schema of the ledgers, from which the stream is rebuilt byte for byte. `Trade` needs the flag under rules 6, and so do `TradeRows`, which stores trades by column in the ledgers' databases, and `Bust`, from which `/v1/busts` rebuilds a fill. Trades that are already stored would stay as they are.

**Test.** `ApiTest.neitherSideOfAnAuctionsTradeIsItsMaker`, which is expected to fail.

**Not chosen.** The record of requests has each fill's liquidity, but it is not kept for as long as trades are.
