# After a restore, a listing needs every group (cellar-9)

**Open.** Found by a model that tested the operator's tools. No fix was tried, for lack of time.

**How it shows.** After any restore, `change-tick` decides nothing while `oms-2` is away. Without the restore, `oms-1` relists.

**Cause, from reading.** `GroupSettings.mayHaveLostChanges` takes the versions of a new generation for those of a forced admission. `add-instrument` and `add-asset` share that path.

**To try.** Count a leap only from the generation's start.

**Test.** `InterruptedCommandsTest.afterARestoreTheFirstGroup...` is expected to fail.
