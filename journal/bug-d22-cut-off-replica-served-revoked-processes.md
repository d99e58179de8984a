# D22: a replica that was cut off served a revoked gateway, ledger or feed

Listed by a model that read the manual, which promised the opposite on the same page. It was staged in the simulator, and not on real processes.

**Cause.** The lease of 2 s exempted every key whose work is the cluster's own, though only replicas hold the secret. An API's key was already covered.

**Fix.** Streams and reports go to any key but a replica's only within the lease. Once the replica has given up on a leader, it refuses new subscriptions too. Only replicas read from a member that is recovering.

**Cost.** A replica that has heard no leader for 2 s, or is that far behind, holds back reports, books and trades that it has already committed.

**Ledgers.** One that heard no order management still let any ledger's key copy its record. That key now needs the lease too, for all but how far the copy reaches, which the trim depends on.
So while every order-management group is away, no ledger is rebuilt or mended from another. It takes the refusal as it takes a silent peer.
`SqliteTest.aLedgerPostsEveryGroupsTradesAndAnswersForThem` failed without this.

**What is left.** Such a process still gets a cut-off node's status. No fix was tried. The same test expects that to fail.

**Test.** `OutsideKeysTest.aReplicaThatIsCutOffSendsNoMessageToAProcess...`, which failed for both scopes without the fix.
