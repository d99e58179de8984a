# The upgrade took a last price from a trade that a restore had undone

Found by a model that tested the operator's tools. An instrument's only trade, at 80, was undone by a restore. At the upgrade a sell stop at 90 entered and sold at 50.

**Cause.** [The seeding](bug-backup-4-upgrade-forgot-the-last-trade.md) took the ledger's last row, and ledgers keep lost rows.

**Fix.** It reads back only to the last jump in IDs, as `bust` does.
I looked for the backup's end in the record, to keep the trades before it. It is not there: a ledger that holds lost rows stores its gap from its own end, and the new opening counts the passed-over results as settled.

**Cost.** A book whose last trade was under 0.4.0 or earlier, and before a lossy restore, has no price until its next trade or a `--reference`. Books that traded under 0.5.0 have their own.

**Test.** `LastPricesTest.aTradeThatARestoreMayHaveUndoneGivesNoPrice`. The older test there demanded the reading across a restore, which was the bug; it keeps its other half.
