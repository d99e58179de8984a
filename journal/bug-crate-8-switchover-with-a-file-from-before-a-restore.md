# crate-8: a switchover took a cluster file that had missed a restore

Suspected by a model that tested the operator's tools, and shown once by the model that fixed it. The keeper's host had the file from before a restore. `switchover` recorded the move and had not ended after five minutes.
The new replicas stayed `recovering`, and the file pointed every command at them.

**Cause.** A keeper follows a restore whatever its file says, so nothing showed that the file was old.

**Fix.** Before it changes anything, the command compares the file's generation with that of `oms-1`.

**Cost.** One query.

**Test.** `SiteReturnTest.aSwitchoverRefusesAFileFromBeforeARestore`.
