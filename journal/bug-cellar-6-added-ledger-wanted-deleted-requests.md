# cellar-6: after `add-ledger`, deleted requests counted as a gap

Found by a model that tested the operator's tools, on real processes.

**How it showed.** The ledgers kept requests for two days. After `add-ledger`, `verify` said BROKEN.

**Cause.** The new ledger got the default of seven years, and the record must reach back as far as the longest retention.

**Fix.** It gets the longest retention of the others.

**Cost.** None.

**Test.** `LeftBehindTest.aNewLedgerWantsNoRequestsThatTheOthersHaveDeleted`, in `server/operations`.
