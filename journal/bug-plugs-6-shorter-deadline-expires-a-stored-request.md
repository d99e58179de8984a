# plugs-6: a shorter deadline at the next logon expired a stored FIX request

Found on real processes by a model that tested the fix of [heart-3](bug-heart-3-idle-broker-kept-an-old-time.md), which caused it.

**How it showed.** A replace with ten minutes to live was stored, and its gateway was killed. The firm logged on with the default deadline, and the replace was refused as `expired`.

**Cause.** A stored deadline beyond a fresh one was taken for a step back of the clocks, and the fresh one went by the new logon.

**Fix.** The new logon's deadline plays no part. The request is stored with the time at which it came, and the members say how far the time has stepped back since. That is the third fix of heart-3, which has the cost.

**Tests.** `FixSessionTest.aStoredDeadlineIsCarriedOverWholeWhateverTheNextLogonAsksFor` and `TraderPortTest.aStoredDeadlineRunsOn...`. They replace one that was expected to fail.
With the old comparison put back into `FixSession`, the first fails: the deadline becomes 1. The second fails without [heart-3](bug-heart-3-idle-broker-kept-an-old-time.md)'s part.
