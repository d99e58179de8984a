# J15: after a lossy restore, `backup` failed whenever a ledger was away

Listed as a cost by the model that fixed [L30](bug-l30-backup-ignores-a-silent-ledger.md).

**How it showed.** `backup` exited with 1 and "may lack rows", even long after every ledger had shown that it had the same gap.

**Cause.** Nothing remembered that all ledgers had been asked for a gap's rows.

**Fix.** Each ledger compares its gaps with the others while all answer (`CommonGaps`), and tells a reader which are common to all. For those, `backup` needs no other ledger.

| Option that lost | Why |
| --- | --- |
| Store it with the gap | A ledger can come back with more rows, from an old disk or `restore --record-only`. One that was down meanwhile would not know. So it is kept in memory, and dropped whenever a ledger appears |
| Have a backup tell the ledgers | The first backup after a restore would still need them all |

If the remaining ledgers have restarted since the other went away, nobody knows what it has, and the command fails as the manual says. That breaks no promise: the manual of 0.5.0 required every ledger whenever the record had a gap. Succeeding would be L30 again.

**Cost.** A ledger with a gap reads its list of gaps every 2 s. Rows that a stopped ledger is given from an older backup are in new backups only once it can be read.

**Test.** The last backup of `SilentLedgerTest`, on real processes.

**Open.** The case with restarted ledgers is expected to fail in `SilentLedgerTest`, even after a backup has read the stopped one.

## How it ended

Fixed by [the cutoff](restore-cutoff.md), which replaced `CommonGaps`. A backup needs a silent ledger only for rows that count, and the record itself says which those are. `SilentLedgerTest` shows both sides, with the other ledgers restarted.

The jump of a restore by 0.6.0 or earlier has no cutoff, so a backup of such a venue needs every ledger, as under 0.5.0. The backup that it leaves can be restored.
