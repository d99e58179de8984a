# latch-3: a forced admission forgot a claim while the other group had no leader

Found by a model that tested the fix of [attic-2](bug-attic-2-claim-in-another-group.md). The ledger had the claim, in the other group's changes. After the admission, a trade key of the broker's accounts traded.

**Cause.** The command asked only groups with a leader, and read only the forced group's own changes.

**Fix.** For each other group without a leader, it reads the claims and the revocations in all that the group has published. To refuse instead would leave two lost groups waiting for each other.

**Cost.** The command then reads that group's whole history of changes. What only its stopped members have is not seen.

**Test.** The first case of `RecoveredClaimsTest.aForcedAdmissionKeepsOneThatOnlyAnother*`. It does not cover revocations.
`RecoveredClaimsTest.aForcedAdmissionKeepsOneThatOnlyAStoppedGroupHas` shows what is left, as an expected failure.
The same goes for a revocation, also one that was published, once the bus has trimmed it and the ledgers have lost it. The command names such a range of the forced group's changes, but not of another's.
The other group's return does not mend it, since `setup` copies revocations only from oms-1. `andARevocationThatOnlyAStoppedGroupStillHas` shows that, as an expected failure.
