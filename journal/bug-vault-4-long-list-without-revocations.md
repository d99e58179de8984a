# vault-4: after a long bus outage, the restore's list left out a revocation

Found by a model that tested the operator's tools. After 1,050 unpublished withdrawals the list had 1,000, and neither the revocation that followed nor a count of the rest. Nothing saved them.

**Cause.** `Loss.addUnpublished` cut the history without the exception that `LostChanges` makes for bans. Only trades were saved.

**Fix.** Both use `LostChanges.isBan`, the list counts what it leaves out, and unpublished changes and results are saved like trades.

**Test.** `RestoreInventoryTest.aLongListHasEveryRevocation...`.
