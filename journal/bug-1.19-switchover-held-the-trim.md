# A long switchover filled the streams' budgets

Listed by a model that read the journal. `switchover` stopped the old ledgers first, so nothing that they release was trimmed until the new ones ran. At the peak, `requests` reached 80% of its budget in 15 minutes, and a full budget makes the venue cancel-only.

**Cause.** The ledgers stopped early so that nothing could be trimmed between the keeper's end and the new ledger's start. But that needs them stopped only before the keeper stops.

**Fix.** They now run while the groups move. Then they stop, the keeper catches up with that moment, and it stops. The keeper can also mend its ledger from them meanwhile.

**Test.** `InterruptedMovesTest.aSwitchoverUnderLoadIsFinishedAfterAKillAtEachStep` waits for trims in the middle of the move.

**Left.** After the first move, the trim waits until the site's other ledgers have copied the record. An old ledger that dies in a move cannot be started again, and the trim waits if a majority has.
