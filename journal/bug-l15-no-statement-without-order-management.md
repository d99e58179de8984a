# A read key gets no statement while order management is down

Found by a model that tested the fix of [T2](bug-t2-revoked-key-after-restart.md), which caused it. **Open.**

**How it shows.** With no leader in any order-management group, `statement --key-file` fails for a day that is closed. In 0.3.0 it worked. With the cluster's secret it still does.

**Cause.** A ledger that hears no order management cannot tell an outage from being cut off, and in the second case the key may have been revoked. It used to go by its own record,
and so served revoked keys, which is the worse fault.

**What could close it.** A revocation succeeds only once the bus has it too, so the bus's leader could vouch for keys meanwhile. That needs a new query, and would not help on Kafka. It was not built.

**Test.** The assertion in `SqliteTest.aLedgerPostsEveryGroupsTradesAndAnswersForThem` that is expected to fail.
