# plugs-5: with a small stream budget, a broker outran its pace

Found on real processes by a model that tested the fix of [D4](bug-d4-one-key-pushes-reports-out.md).

**How it showed.** With a budget of 1 GiB, a session got 2,230 requests a second where 582 were meant.

**Cause.** A share forgives a debt of over 0.2 s, and a slowed broker's round costs more than that.

**Fix.** That limit grows as the pace falls.

**Cost.** A small session that is over its share waits longer for each round: by default up to 0.64 s.

**Test.** `SubmitterTest.aSlowPaceIsNotForgiven`.
