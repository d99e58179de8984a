# vault-6: a second restore undid a withdrawal without naming it

Found by a model that tested the fix of desk-2. After one restore the bus died, and a withdrawal was confirmed. `restore --bus-lost` of the same backup gave only its general warning.

**Cause.** The group's own history was read only in the backup's generation, since a restore frees its numbers.

**Fix.** In any other generation, the list takes the entries after the last one that the backup has too. An entry counts as published only if a change has both its number and its time.

A group that the backup lacks was passed over in the same way. It is now read as if its saved history were empty.

**Cost.** The restore reads that group's whole history.

**Tests.** `BackupRestoredTwiceTest`, `UnpublishedChangesTest.aRestoreNames*`.
