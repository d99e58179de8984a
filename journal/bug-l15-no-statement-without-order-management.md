# A read key gets no statement while order management is down

Found by a model that tested the fix of [T2](bug-t2-revoked-key-after-restart.md), which caused it. **Open.**

**How it shows.** With no leader in any order-management group, `statement --key-file` fails for a day that is closed. In 0.3.0 it worked. With the cluster's secret it still does.

**Cause.** A ledger that hears no order management cannot tell an outage from being cut off, and in the second case the key may have been revoked. It used to go by its own record,
and so served revoked keys, which is the worse fault.

**After a restart it needs `oms-1`.** A model showed on real processes that a ledger which starts while `oms-1` is down refuses read keys, although `oms-2` leads. `RevokedKeys` must have read the first group's list once;
from then on any group will do. That was kept: a group that was added later lacks the older revocations until `setup` has copied them, so its word alone could let a revoked key in.

**Why a ledger cannot decide alone.** Take two runs. In one, order management is down and the key is good. In the other the ledger is cut off, and `revoke` has succeeded meanwhile.
The ledger hears the same from order management in both, so if it serves the key in the first it serves a revoked key in the second. Either `revoke` must fail while any ledger is away,
which T2 rejected, or the ledger needs another witness.

**What could close it.** A revocation succeeds only once the bus has it too, so the bus's leader could vouch for keys meanwhile. That needs a new query, and would not help on Kafka. It was not built.

**Tests.** The assertions in `SqliteTest.aLedgerPostsEveryGroupsTradesAndAnswersForThem` and `FirstGroupTest.aLedgerThatStartsWhile...` that are expected to fail.
