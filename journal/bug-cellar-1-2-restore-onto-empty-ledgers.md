# cellar-1, cellar-2: finished days changed after a restore onto empty ledgers

Found by a model that tested the operator's tools. A day's statement was given, every disk was lost, and that morning's backup restored. The statement then exited with 0 and other closing balances (cellar-1).
When a later backup's record was restored too, the statement of the restore's own day gained four lines (cellar-2).

**Cause.** A restore's jump counted as empty once every ledger had answered, even if all of them had just been filled from the backup. Yet a backup could still fill it.

**Fix.** The restore decides whether the record is whole (`RecordProof`): it reaches the end that order management or else the bus knows.
Otherwise, and in every promotion, the jump is stored as `unproved`. A day that only the restore's opening ends then fails. No backup fills such a gap, though other ledgers do, since statements ask them all.

| Other option | Why not |
| --- | --- |
| Fail such days after every lossy restore | An outage over midnight would cost the day's statement, although the ledgers are intact |
| Say it in the changes stream | A backup under rules 5 could not, and a new mark would stop consumers of 0.5.0 |
| Each ledger decides for itself | One that survives may have been behind the one that gave the statement |
| Let a later backup fill the gap, and fail the restore's day until then | Nothing shows that no later backup exists |

**Cost.** After such a restore or a promotion, the days from the last kept entry until the day before it have no statement. Their rows stay in the tables. Rows that such a restore gave up stay only in the later backup.
Programs of 0.5.0 cannot read the new kind of gap.

**Test.** `RestoredOntoEmptyLedgersTest`.
It was seen to fail if every record counts as proved (cellar-1), and if a backup fills an `unproved` gap (cellar-2).
