# A long switchover filled the streams' budgets

Listed by a model that read the journal. `switchover` stopped the old ledgers first, so nothing that they release was trimmed until the new ones ran. At the peak, `requests` reached 80% of its budget in 15 minutes, and a full budget makes the venue cancel-only.

**Cause.** The new site's ledgers cannot copy from the old site's, so nothing may be trimmed that the keeper has not recorded. Stopping the old ledgers was the only means to that.

**Fix.** They still stop first. Once the file records the move they start again, and release nothing beyond what the keeper says it has recorded (`FarLedgerWatch`). If the keeper fails, the trim waits, as it did before.
Such a ledger starts only while that keeper listens, so it never meets its own site's keeper on its database.

**A second hole,** found by the model that fixed this. If the keeper's host lost its ledger in the move, the command retired the only ledgers that had the record. It now waits for the keeper's ledger once more, and lets a keeper with no copy fetch one.
The new ledger's cursor on the bus records that this is done. But `setup` and that ledger register it too, and [so skip the wait](bug-vault-4-up-skips-the-wait-for-the-record.md).

| Other option | Why not |
| --- | --- |
| "Keep the old ledgers running while a switchover moves the groups" (dc96a12f), with no limit | Reverted: a keeper that failed meanwhile [lost trades](bug-moves-2-switchover-loses-missed-trades.md) |
| The new ledgers copy from the old | Whatever is trimmed just before the old ones stop is still lost, and later they would be silent peers for ever |
| The keeper releases the trim | One database would count as enough |
| Always limit the trim by the keeper | The standby's loss would fill the budgets |

**Test.** `InterruptedMovesTest.theStreamsAreTrimmedInASwitchover*`.
