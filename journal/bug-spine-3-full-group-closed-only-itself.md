# spine-3: a full order-management group closed only itself

**Fixed.** Found on real processes by a model that tested the core.

**How it showed.** With the ledgers down and `requests-1` at 90% of its budget, a seller's cancel was refused. Accounts of `oms-2` then filled that order 85,100 times, and the stream reached 150%. Full disks did the same.

**Cause.** Matching heard each group's pressure with the tail of its receipts, and passed none of it on.

**Fix.** While one group has any pressure, matching's leader tells the others to take only cancels.

| Not built | Why not |
| --- | --- |
| Count it in matching's own pressure | A lone group would hear its own pressure late, and stay closed if matching then went away |
| Pass on refusal of everything too | The others' cancels take none of the full group's room |
| Keep it until the group says otherwise | A group that dies full would close the venue for as long as it is lost. It is forgotten after the 15 s that pull its quotes |

**Cost.** One group's full disks now stop new orders in all. Matching's leader looks at its routes every 10 ms. A new leader at first [forgot it](bug-ribs-1-new-leader-forgot-a-full-group.md).

**Test.** `FullGroupTest`.
