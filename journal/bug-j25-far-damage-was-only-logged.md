# Damage in the standby's ledger was only logged

Listed by a model that read the journal. Rows that the keeper could not mend were a line in its log. `status` called the site current, and `switchover` made that ledger the one that the others copy from.

**Fix.** The keeper raises `record_damaged`, `status` shows it, and `switchover` refuses before it changes anything. A range that was lost before the keeper copied it does not count, since the serving site lacks it too and a move would be barred for good.

**Test.** `KeeperFaultsTest.damageThatItCannotMendRaisesAnAlarmAndPreventsASwitchover`.

**Left.** Damage is still found only at the next pass over the rows, and a gap in the files of requests is still only logged.
