# D22: a replica that was cut off served a revoked gateway, ledger or feed

Listed by a model that read the manual, which promised the opposite on the same page. It was staged in the simulator, and not on real processes.

**Cause.** The lease of 2 s exempted every key whose work is the cluster's own, though only replicas hold the secret. An API's key was already covered.

**Fix.** Streams and reports go to any key but a replica's only within the lease. Only replicas read from a member that is recovering.

**Cost.** A replica that has heard no leader for 2 s, or is that far behind, holds back reports, books and trades that it has already committed.

**Ledgers.** One that heard no order management still let any ledger's key copy its record. That key now needs the lease too, for all but how far the copy reaches, which the trim depends on.
So while every order-management group is away, no ledger is rebuilt or mended from another. It takes the refusal as it takes a silent peer.
`SqliteTest.aLedgerPostsEveryGroupsTradesAndAnswersForThem` failed without this.

**Status.** It needs the lease too, at every kind of process. The only one that asks with a key of its own is a slow gateway that looks for a better, and one that cannot answer is none.
Both tests failed without this. The first try failed too: such a key's messages were dated 0, which is within any lease. For the same reason, a refusal of its new subscriptions had never run. They wait where they are served, so it is deleted. `StatusDeskTest` has the case of gateways, feeds and APIs.

**Test.** `OutsideKeysTest.aReplicaThatIsCutOffSendsNoMessageToAProcess...`, which failed for both scopes without the fix.
