# admin-2: removed ledgers still counted towards the majority

Found by a model that tested the operator's tools. The [fix for D21](bug-d21-one-ledger-releases-the-trim.md) caused it.

**How it showed.** Three ledgers were added, and the three old ones removed as the manual says. Trades and requests were never trimmed again, with no alarm, so the streams grew towards their budget.

**Cause.** Since that fix the replicas count a majority of the ledgers. A running process took added and moved nodes from the cluster file, but ignored a removal, which had not mattered before. The replicas wanted four votes of three ledgers.

**Fix.** `FileWatch` passes on every change to the serving site's nodes. One comparison replaces its three. A removed gateway therefore stops holding new rules back, too.

**Test.** `FileWatchTest.aRemovedNodeIsPassedOn`.
