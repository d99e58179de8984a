# trial-1, trial-2 and public-4: lists and history misdescribed stops and market buys

Found by two models, one that used 0.6.0 as a customer would and one that tried other projects' bug reports.

## A waiting stop was listed like an order in the book

**Cause.** Order management kept one bit for a waiting stop, and gave it to nobody. Only matching had the stop price.

**Fix.** Under rules 7 a table has each stop's price until it closes, and `OmsReply.Order` has that, the stop's state and a market buy's cash. A spare bit of the order says
that it has such a row, so that no other order pays for a look-up when it closes. The row is about 40 bytes beyond what a capacity allows for an order, which assumes a page for each.
An `accepted` that describes its order has the stop price too, or a watcher and a drop copy would still take it for a limit order.

| Option that lost | Why |
| --- | --- |
| Keep the price only while the stop waits | A program that placed a stop could not tell that it had triggered, since that gives no report |
| Ask matching for each list | A list would fail whenever any matching group is away |
| Call everything `limit` until rules 7 start | It is the same wrong answer. The type is `unknown` until then |
| Keep `price` 0 for a market stop | It reads as a sell at any price that is already in the book. Reports still have it, since they have no type |

A stop from before rules 7 is listed as a waiting stop without its price, and once triggered as the limit order that it then is.

## A buy that had spent its cash was `cancelled`, with 59,999.99 BTC unfilled

**Cause.** A buy by cash alone is given the lots that its cash could buy at one tick. Its last result cancels the rest, and history showed that row alone.

**Fix.** `MarketBuys` reads back from that row to the request, and adds up the fills on the way. So it is right for records of 0.5.0 and 0.6.0 too.

| Option that lost | Why |
| --- | --- |
| Call every `cash_spent` filled | A buy that named a quantity and ran out of cash is not |
| Add the cash to the last result's row | It changes the record's files, and leaves the stored orders wrong |

**Cost.** A page with a market buy reads that account's rows of the part once more. For a stop that waited, it reads the account's requests in every part since its entry.

**Tests.** `ListedStopsTest`, `MarketBuysTest`, `FixSessionTest.andSaysWhetherItIsAStopThatWaits`, and `ApiTest.listsTellAStop...` on real processes.
