# After a restore, a listing needs every group (cellar-9)

**Open.** Found by a model that tested the operator's tools.

**How it shows.** After any restore, `change-tick` decides nothing while `oms-2` is away. Without the restore, `oms-1` relists.

**Cause, from reading.** `GroupSettings.mayHaveLostChanges` takes the versions of a new generation for those of a forced admission. `add-instrument` and `add-asset` share that path.

**What failed.** Commit 1c515845 asked the other groups only if `oms-1` had had a forced admission. It was reverted, because a promotion can lose a listing in the same way ([spool-3](bug-spool-3-listing-after-a-promotion.md)).
To count a leap only from the generation's start has that fault too, and also hides an admission from before the backup.

**Judged by reading, and not built.** `oms-1` could log that it has heard every group since its last recovery. But a listing from before the recovery can still reach another group after that entry, from a command that was paused, and `oms-1` would then give its number out again. Asking at each listing narrows that to one command's length.
The gain is small too: the command fails either way while a group is away, and must be repeated. Telling a backup's generation from a promotion's has no such risk, and is still to try.

**Test.** `InterruptedCommandsTest.afterARestoreTheFirstGroup...` is expected to fail.
