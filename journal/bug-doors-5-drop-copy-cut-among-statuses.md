# A drop copy that was cut off among its statuses never got the rest (doors-5)

**Found by** a model that tested the clients and connectors.

**How it showed.** A firm had stored 100 of 500 statuses, and resumed from the last ExecID as the manual says. It got nothing, and took 400 open orders for closed.

**Cause.** Every status's ExecID ended with the report that follows the whole snapshot.

**Fix.** Only the last one does. The others have 10^17 added, which is above any report's number. A logon with such a number gets News, every status again, and the reports that would have followed.

**What failed.** The first fix, "Let a drop copy resume past its statuses only from the last", ended the others with 0, so that the firm read all reports again. Its test checked only the ExecIDs, and the tester's script still failed: orders from before an account's first watcher have no report that a drop copy shows.

**Cost.** Those ExecIDs are longer, and their number needs 64 bits, as any does after a restore.

**Test.** `DropCopyTest.onlyTheLastStatusLetsItResumeAfterTheStatuses`. Without the added 10^17, it fails for want of the News and the statuses.
