# crate-1: a promotion could not finish once the operator's key was revoked

Found by a model that tested the operator's tools. `promote` refuses `--key-file`, and without one it failed after the restore, with all output stuck.

**Cause.** Only its restore used the recovery's key, which cannot be revoked.

**Fix.** The whole command uses that key, as `restore` does.

**Cost.** What its setup changes is recorded under `kestrel-recovery`.

**Test.** `SiteReturnTest.aPromotionWorksAlthoughTheOperatorsKeyIsRevoked`.
