# desk-2: a restore undid a withdrawal without naming it

Found by a model that tested the operator's tools. A withdrawal was confirmed while the bus was down. `restore --bus-lost` listed only "entries N to M of its history", and the money was back afterwards.

**Cause.** The list took changes from the bus and the ledgers. From order management's own history it took only refusals.

**Fix.** It also names each entry of that history which neither the bus nor a ledger has shown. They are matched by number, so none is named twice.

**Test.** `UnpostedEntriesTest`.
It passes without the fix, since its standby's ledger also names the withdrawal. So `BackupRestoredTwiceTest` now has a first restore too, with no standby, which fails without it.
