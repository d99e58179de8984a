# L30: a backup succeeded although a silent ledger might have had rows that it lacked

Found by a model that read the fix of [L10](bug-l10-day-changes-after-restore.md).

**How it showed.** After a restore that lost data, `backup` exited 0 without a word while one of two ledgers could not be read.

**Cause.** Only ledgers have the rows that a restore undid, and one may have more of them than another. `BackupTaker` took the restore's jump for empty, without looking at who had not answered.

**Fix.** If the record has a gap or ends early while a ledger does not answer, the backup is finished, and then the command fails and names the ledger.
Taking no backup was rejected: a cluster that had once been restored would have none for as long as a ledger was down.

**Cost.** Once the record has a gap, `backup` exits 1 while any ledger is away. Its folder can be restored all the same.

**Test.** `SilentLedgerTest`. In it the ledger that answers has the rows too, which the command cannot know.
