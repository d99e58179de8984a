# vault-8: a forced admission revived a key that the standby's ledger showed to be revoked

Found by a model that tested the fixes to sites and recovery. A revocation and a withdrawal were confirmed while the bus was down. A survivor that lacked both was admitted. The command named neither, and the key's order was accepted.

**Cause.** The fix of desk-14 had only a restore read the standby's ledger.

**Fix.** Both commands use `StandbyLedger`. The first fix read that ledger only on the keeper's host, and only past the survivor's last ID. Now the keeper serves its rows ([desk-3](bug-desk-3-day-changed-at-a-switchover.md)).
They are read from where their checksums part from the survivor's, whose log may end in other changes that were never committed.

**Cost.** Order management's admission refuses while that ledger cannot be read, unless `--without-standby` gives it up.

**Tests.** `UnpublishedChangesTest.aForcedAdmission*`, `ContainersTest.aRestoreOnAnotherHost*`.
