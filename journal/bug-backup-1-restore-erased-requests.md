# backup-1: restoring the record erased recorded requests

Found by a model that tested the operator's tools of 0.5.0.

**How it showed.** The backup had requests 1 to 10 and the ledgers 6 to 20. After `restore --record-only` and a seal, no ledger had 11 to 20.

**Cause.** The two parts overlapped. Readers dropped the later one, `Shelf.install` silently declined it, and its spool was deleted.

**Fix.** Overlapping parts are [both kept and merged when read](record-as-one-chain.md). A restore now also reads the ledger's own parts first, because a damaged file had counted as a copy by its name.

**Cost.** The overlap's rows are in two files. A restore reads the ledger's whole record once.

**Test.** `RecordGapsTest.aRestoreJoinsAPartThatOverlapsTheLedgersOwn` and `aRestoreReplacesADamagedPart`.
