# R30: a consumer whose retirement was in a lost tail came back

Found by a model that read the fix of [R15](bug-r15-lost-tail-forgets.md). Another showed it in the simulator; it was not staged on real processes.

**How it showed.** A consumer was registered and retired, and every member of the bus went back to a disk that ended with the registration. The consumer was then registered again, although `oms-1` had its retirement.

**Cause.** `ConsumerCopy` compared order management's copy with the applied state. No member had applied the registration yet, so nothing seemed missing and the recall ended.

**Fix.** A copy counts only once the member has a leader and has applied an entry of the current term, and so all earlier ones.
Letting only leaders finish the recall was rejected: followers would stay in doubt, and a later failover would wait for order management.

**Wrong guess.** The first failing seed was taken for this bug. It still failed with this fix, and was [R31](bug-r31-no-copy-just-after-the-rules-start.md).

**Test.** `FirstGroupTest.aRetirementInALostTailStandsThoughTheCopyComesBeforeTheLogIsApplied`.
