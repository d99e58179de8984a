# After a restore, a listing needs every group (cellar-9)

Found by a model that tested the operator's tools.

**How it shows.** After any restore, `change-tick` decides nothing while `oms-2` is away. Without the restore, `oms-1` relists.

**Cause.** `GroupSettings.mayHaveLostChanges` takes the versions of a new generation for those of a forced admission. `add-instrument` and `add-asset` share that path.

**Fix.** The first group says itself whether it has had a forced admission (`SettingsPage.wasForced`).

**A wrong guess.** To count a leap only from the generation's start. A restore renumbers every version, so that would hide an admission from before the backup.

**Cost.** One more field in a reply of rules 6.

**Tests.** `InterruptedCommandsTest.afterARestoreTheFirstGroup*` and `aRestoreDoesNotHide*`.
