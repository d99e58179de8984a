# wires-6: a process that missed a revocation answers the key's small questions

**Partly fixed.** Found on real processes by a model that tested the fix of [D22](bug-d22-cut-off-replica-served-revoked-processes.md).

**How it showed.** A ledger without order management told a revoked key its secret's tag. A leaderless replica told it the members, the term, its rules and its memory, and told a revoked gateway, ledger or feed where its streams end.

**Cause.** The wait for the revocations covers a list of messages, and not all.

**Fix.** A ledger's credentials and a replica's memory now wait too. So `rotate` needs order management to hear from a ledger, as it did for a gateway.

**Left, and not tried.** The rules, the members and term, streams' ends, and vouching. Callers find a leader by the members, gateways choose a follower by the ends, and an upgrade or a recovery reads the rules of a leaderless node.
None has any of the venue's data.

**Tests.** `LedgerPortTest`, and `OutsideKeysTest.norItsMemoryOrItsRules`, whose second half is expected to fail.
