# yonder-3, yonder-4 and yonder-5: a promotion wrote its rows in the old life

**Fixed in new promotions.** Found on real processes by a model that tested the standby site. Each needs an order on its way at the kept moment, which nearly any load has.

| ID | How it showed |
| --- | --- |
| yonder-3 | Once the ledger had the lost site's last backup, `/v1/order` called an undone order filled |
| yonder-4 | That backup also replaced the promotion's cancellation with the lost site's fill |
| yonder-5 | A client that followed `next` never learnt of the cancellation. It needed no backup |

**Cause.** A promotion delivers what is between the groups in a generation of its own. It moved trades, changes and results there, but not the requests. Its rows took the old life's next IDs, which the lost site had used too.
So the lost site's longer part passed for a copy, and a cursor's count of rows pointed past the new ones. And the lost results were noted only from the last interim one on, which left out all that the lost site had settled.

**Fix.**

- The requests stream moves too, and begins an *interim life* with a cut that names the kept point. That life has no leader's mark, by which readers know it, and no census.
- Its cuts have the promotion's time, and its rows that of the kept moment. With the kept time in the cut, `book --at` would have taken the interim life for the one in force while the lost site still traded.
- When a matching group's results move, order management notes those after the cut as lost.
- A request that was pending at the cut finds its receipt in the interim life.
- A closing that both sites settled now lies in two lives. The cursor of closed orders carries each matching group's last listed result, and the interim life lists only later ones. Cursors of 0.7.0 still work.

**Promotions by 0.7.0.** A life whose last part has results of a later generation takes nothing more from a backup (`OldPromotions`), so none of the three can newly arise there.
The first plan was a guard where parts are installed. That would keep both parts, and every ledger would either report a difference or copy the other's for ever.

**Left.** Rows that 0.7.0 has already replaced survive only in backups. A ledger that is emptied, and gets such a lost site's backup before it has copied from the others, still spreads that site's part. `RecoveredRecordTest.soDoesOneThatAnEmptiedLedgerGetsFirst` is expected to fail.
If one result closed two orders of an account, and the lost site's last page ended between them, the second is skipped.
With several order-management groups, `book --at` now fails for the moments whose results some group settled only in the interim life.

**Tests.** `RecoveredRecordTest` pages through a promotion with and without the backup, and gives a backup to a record of 0.7.0. `PromotedRecordTest` does it with real processes.
