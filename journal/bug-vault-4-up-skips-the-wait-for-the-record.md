# vault-4: `up` in an interrupted switchover let the venue move without its record

Found by a model that tested the fixes to sites and recovery. The keeper's host lost its disk in step 3, and `up` was run there. `switchover` then exited with 0, but `verify` and `statement` failed.

**Cause.** The switchover takes the new ledger's cursor on the bus for proof that it has the record. `setup`, `add-instrument`, `repair-bus` and the ledger itself registered it too. Only the keeper's lost folder held the ledger back.

**Fix.** `RecordHandover` makes the bus the owner of that fact. While it has an old ledger's cursor and lacks the new first ledger's, only the switchover registers consumers, and that ledger refuses to start.
Its host notes a finished handover, so that it need not ask again. A switchover first retires any cursors that the last one left.

| Other option | Why not |
| --- | --- |
| A mark in the cluster's file | The file is copied in step 2, so a copy with the mark can come back long afterwards |
| The ledger always asks the bus | It could not start, for a statement or a restore, while the bus is down |

**A wrong guess.** That the refused ledger leaves nothing behind. It had noted the move for its folder, and the keeper, which runs as before the move, took its own file for an old one. The keeper now goes by the file.

**Also fixed.** After a reboot in step 4 or 5, the command started replicas that wait for the other site's keeper, but not that keeper.

**Cost.** After a switchover, the first ledger needs the bus for one start if its host is new, or if 0.5.0 made the move.

**Test.** `InterruptedMovesTest.nothingElseFinishes*`.
It was seen to fail if the handover is never pending.
