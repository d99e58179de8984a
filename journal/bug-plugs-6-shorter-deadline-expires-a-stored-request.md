# plugs-6: a shorter deadline at the next logon expires a stored FIX request

Found on real processes by a model that tested the fix of [heart-3](bug-heart-3-idle-broker-kept-an-old-time.md), which caused it.

**How it shows.** A replace with ten minutes to live is stored, and its gateway is killed. The firm logs on with the default deadline, and the replace is refused as `expired`.

**Cause.** A stored deadline beyond a fresh one is taken for a step back of the clocks, and the fresh one goes by the new logon.

**Open, and not tried.** The request would have to be stored with its deadline's length. The check stays, since without it such a request can trade late.

**Test.** `FixSessionTest.aShorterDeadlineAtTheNextLogonIsNoStepBack` is expected to fail.
