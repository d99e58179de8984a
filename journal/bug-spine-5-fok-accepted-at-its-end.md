# spine-5: a large `fok` order was accepted only at its end

Found on real processes by a model that tested the core. It is what [heart-1](bug-heart-1-sweep-accepted-at-its-end.md) left, and is in no release.

**How it showed.** After followers had restarted, a `fok` for a million orders was accepted after 1.03 s, together with the order behind it.

**Cause.** Judging it takes more effort on a replica without cached sums. So the replicas paused at different places, and no slice's digest matched.

**First fix.** A `fok` of over 4,096 lots that needed the sums paused before its first fill. And one slice that matches releases those before it.

That left a sweep in the same block as a `fok` that was killed or smaller. Pausing after each would make every cheap miss cost a turn of the loop.

**Second fix.** `Effort` counts work on caches apart. A pause for it leaves the other count as it was, so it moves no later pause. That also covers the index of an account's own orders, which auctions use. The first fix's pause is gone.

**Cost.** A slice that fills caches can take up to twice as long, and each fill has one more comparison. Neither was timed.

**Tests.** `SlicedEntryTest.soDoesAFillOrKillOrderWhoseSumsOnlyTheFollowersHaveCached`, and `soDoesASweepInTheSameBlockAsSuchAnOrderThatIsKilled`, which was expected to fail.
