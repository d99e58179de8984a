# vault-4: `up` in an interrupted switchover lets the venue move without its record

**Open.** Found by a model that tested the fixes to sites and recovery. No fix was tried, for lack of time. `InterruptedMovesTest.upIsRefused*` is expected to fail.

**To stage it.** Interrupt a switchover in step 3, and empty the folders of the keeper and its ledger. Run `up`, or start that ledger, and then `switchover`. It exits with 0, but `verify` and `statement` fail. The old ledgers keep the record, and switching back brings it back.

**Cause.** `SiteSteps.requireMoveFinished` goes by the keeper's lost folder. `Switchover.newLedgerHoldsTheTrim` takes the new ledger's cursor for proof, which `setup` and that ledger also register.

**To try.** Record the end of a switchover in the cluster's file, and go by that in both places.
