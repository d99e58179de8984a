# After a lossy restore, the API's tickers counted the undone trades (doors-6)

**Found by** a model that tested the clients and connectors.

**How it showed.** A backup had one trade, at 100. Then came a trade at 777 and a bust of the first. After the restore the buyer had paid 100, but the ticker had only the trade at 777.

**Cause.** The ledgers keep the lost rows, and the API added up all rows. Nothing in the record says where the backup ended, since the next opening counts the lost results as passed.

**Fix (rules 6).** At a restore, each order-management group notes the ranges of results that it passes over. The API leaves out their trades, and asks the buyer's group whether each bust still stands. When the ranges change, it fills `markets.db` again.

**Not chosen.** Putting the backup's end into the opening would change a published format. Readers would also have to work out which ranges still apply when an older backup is restored and then a newer one. A table in the state comes back with its backup, so it is always the right one.

**What failed.** At first the API's own key could not ask about a bust, so all three calls failed. It may now, since it reads every bust in the ledgers anyway.

**A second case.** A model that read the fix saw that the API asked only if its own cluster file named a later generation than the first. On real processes, one with the file from before the restore counted the trade at 777 again.
It now takes the generation from order management, at the cost of one more query to each group in each round. The test below starts the API with either file.

**Cost.** After each lossy restore, trades, candles and tickers fail until the record has been read again.

**Restores by 0.5.0 and earlier.** A group that is restored with older rules, or from nothing, notes its loss when rules 6 start. If it has settled a result by then, as after a restore by 0.5.0, it no longer knows where the backup ended.
These traces of that point were weighed by reading the code, and none was built:

| Trace | Why it does not give the last result that was kept |
| --- | --- |
| The opening after the restore | It counts the lost results as settled |
| The opening's balances, against a replay of the ledger | Trades that cancel out give several points with the same balances |
| Matching's sequences, which keep their low bits in a new generation | A trade has no sequence. The record of requests has both numbers, but only for requests, and the restore's halt and the resume take the first sequences |
| Where the record's new life starts | That is an ID, and the rows of the part that was open at the backup have none |

The sequences would narrow the doubt to a few requests. But an answer must be exact or an error, and an error would take away all history from before the restore.

No reading of the state and the record can be exact in general. Let two accounts trade a lot back and forth without fees, and take the backup either before or after the pair. In the first case, let them send after the restore as many
requests that trade nothing. The rows and the opening are then the same, and so are the requests' numbers, but the right candles differ. Only the record of requests tells the two apart, until its retention ends.
The exact point is in the restored backup's manifest. A command could take it from there, but that is a new operator's step, and needs that backup.

**So the API refuses.** A trade is in doubt if the next restore has left neither a [cutoff](history-cutoffs.md) nor a range of lost results for its matching group. A call that would include such an instrument's trades of that generation gets 409,
and every other span is served. That also refuses the history before a promotion by 0.5.0, whose ledger may have had no undone row: the record cannot tell it from a restore.
A promotion's interim generation has no opening, and must not count as a restore, or the history before each promotion by 0.6.0 would be refused too.

New restores do put the backup's end into the opening after all. Result IDs alone would count a trade twice that a promotion has settled again, once the old site's rows are stored.

**Tests.** `TradesBeforeAnOldRestoreTest` restores with 0.5.0 on real processes. `MarketHistoryTest` has the doubt and the promotion. `ApiTest.theMarketsHistoryForgetsTheTradesAndBustsThatARestoreUndid`.

`LostResultsTest` was seen to fail if no loss is noted when rules 6 start.
