# shelf-3: a moved day that a restore had undone was not missed

Found by a model that tested the fix of [cellar-3](bug-cellar-3-8-moved-days-whose-storage-is-away.md), on real processes.

**How it showed.** The last day before a lossy restore was behind a link on every ledger, and its storage came back only after they had started. Until a restart, `requests` and `backup` exited with 0 without its rows.

**Cause.** The curator looked for returned files only while it had a gap. But no later part names the parts that a restore has undone, so their absence leaves none.

**Fix.** It looks in every step. That left the rows missing with no error while the storage was away. So each copy now notes, for each life, the end of its last part with a request or a result (`LifeEnds`).
The notes lie beside the days, pass to other ledgers and to backups, and come with every listing. A note that no part reaches is a gap like any other.

| Option that lost | Why |
| --- | --- |
| Count a dangling link as a gap | It misses an empty mount point, and deleted files |
| Note every part, empty ones too | A restore's proof leaves empty parts beyond a harmless hole on an emptied ledger |

**Cost.** Each step lists the whole folder, which was not measured on a large record. Each seal syncs one more folder.

**Test.** `RecordGapsTest.aDayThatARestoreHasUndoneIsMissedByEveryCopyUntilItIsBack`, whose first check was an expected failure.
