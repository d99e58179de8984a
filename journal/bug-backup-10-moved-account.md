# backup-10: `requests` hid the rows of an account that had changed groups

Found by a model that tested the operator's tools of 0.5.0.

**How it showed.** A restore lost an account, which was then added to another group. Its three recorded requests became none, with exit 0.

**Cause.** Only today's holder was read.

**Fix.** Every other group's record is read too, up to the start of its present life, since only a restore or a forced admission can take an account away. `/v1/closed-orders` still reads only today's holder: its cursor names no group.

**Cost.** One query to each other group. After a recovery, a gap in another group's earlier lives fails the command too.

**Test.** `RecordedRequestsTest.anAccountThatARestoreMovedKeepsItsRequests`.
