# A drop copy that was cut off among its statuses never got the rest (doors-5)

**Found by** a model that tested the clients and connectors.

**How it showed.** A firm had stored 100 of 500 statuses, and resumed from the last ExecID as the manual says. It got nothing, and took 400 open orders for closed.

**Cause.** Every status's ExecID ended with the report that follows the whole snapshot.

**Fix.** Only the last one does. The others end with 0, and a logon with that gets all the account's reports, or else News and every status again.

**Cost.** A firm that is cut off there reads again the reports that the venue still has.

**Test.** `DropCopyTest.onlyTheLastStatusLetsItResumeAfterTheStatuses`.
