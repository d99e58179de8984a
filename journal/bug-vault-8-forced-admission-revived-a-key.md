# vault-8: a forced admission revived a key that the standby's ledger showed to be revoked

Found by a model that tested the fixes to sites and recovery. A revocation and a withdrawal were confirmed while the bus was down. A survivor that lacked both was admitted. The command named neither, and the key's order was accepted.

**Cause.** The fix of desk-14 had only a restore read the standby's ledger.

**Fix.** Both commands use `LostChanges.atStandby`.

**What is left.** As with a restore, only the keeper's host can read that ledger. It is read only past the survivor's last ID, so a change whose ID the survivor holds for an uncommitted one is missed. The command says that unpublished changes cannot be known.

**Test.** `UnpublishedChangesTest.aForcedAdmission*`.
