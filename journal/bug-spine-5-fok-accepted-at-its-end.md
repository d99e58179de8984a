# spine-5: a large `fok` order was accepted only at its end

**Fixed, except behind one that is killed.** Found on real processes by a model that tested the core. It is what [heart-1](bug-heart-1-sweep-accepted-at-its-end.md) left, and is in no release.

**How it showed.** After followers had restarted, a `fok` for a million orders was accepted after 1.03 s, together with the order behind it.

**Cause.** Judging it takes more effort on a replica without cached sums. So the replicas paused at different places, and no slice's digest matched.

**Fix.** A `fok` of over 4,096 lots that needed the sums pauses before its first fill. And one slice that matches releases those before it.

**Left.** A sweep in the same block as a `fok` that needed the sums and did not pause, because it was killed or is smaller, can still wait for its own end. Pausing after each would make every cheap miss cost a turn of the loop.

**Cost.** One pause for each such order.

**Tests.** `SlicedEntryTest.soDoesAFillOrKillOrderWhoseSumsOnlyTheFollowersHaveCached`. `soDoesASweepInTheSameBlockAsSuchAnOrderThatIsKilled` is expected to fail.
