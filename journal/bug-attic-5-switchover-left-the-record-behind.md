# attic-5: a switchover moves the venue without its record

Found by a model that tested the recovery fixes. Each site had two ledgers. A switchover was interrupted in step 4, as the keeper stopped, and the keeper's host lost its disk.
Run again, `switchover` exited with 0, called the new ledgers ready, and stopped and retired the intact old ones. `verify` then said BROKEN, and `statement` and `requests` failed. This breaks SITE-6 and SITE-7.

**Cause.** The cursor on the bus says only that the first new ledger once had the record, on that one disk. `Switchover.finish` stops the old site without comparing the new ledgers with the old, and `awaitReady` accepts ledgers with `lost` gaps.

**Fix.** The handover now ends when the old ledgers' cursors are retired, and the old site stops only after every new ledger is ready. Until then, the proof that the first new ledger was filled lies with the rows:
a mark in its folder, with an ID that its database must reach. Without that proof the ledger refuses to start, and `switchover` recalls the keeper, which copies the record again.

| Other option | Why not |
| --- | --- |
| Compare the two sites' ledgers at the end, and refuse | It leaves the operator no way on |
| Let the new ledgers copy from the old ones | They wait for a silent peer before they record a gap, and the old ones are then silent for good |

**Cost.** The old site runs until the new ledgers have copied the record from the first.

**Test.** `InterruptedMovesTest.theRecordMovesAlthoughTheNewLedgerLosesItJustAfterTheKeeperHasStopped`, which loses the folder or only the database. Without the fix, `switchover` exited with 0 and `verify` failed in both.
