# J15: after a lossy restore, `backup` fails whenever a ledger is away

**Open.** Listed as a cost by the model that fixed [L30](bug-l30-backup-ignores-a-silent-ledger.md).

**How it shows.** `backup` exits 1 with "may lack rows", even after an earlier backup has heard every ledger about the gap. Its folder can be restored.

**Cause.** Nothing records that all ledgers have been asked for a gap's rows.

**No fix was tried.** Ledgers would have to store that with the gap, and forget it if one came back with an older disk.

**Test.** The third backup of `SilentLedgerTest`, expected to fail.
