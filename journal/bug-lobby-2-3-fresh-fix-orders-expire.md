# lobby-2 and lobby-3: fresh FIX orders are refused as expired

**Open.** Found by a model that tested [the fix of doors-13](bug-doors-13-fix-pile-traded-late.md), which causes both. That fix stays, since a refusal can be retried and a late trade cannot.

**How it shows.** After one short pause of the gateway, a firm that keeps sending has orders refused although nothing waits. If its clock has gone back by 10 s, all are, until it falls silent (lobby-2).
With SendingTimes in whole seconds and a deadline of 500 ms, those late in each second are (lobby-3).

**Cause.** `Waits` feeds on itself. After one wait it believes the firm's clock, and each message that this makes old counts as a further wait.

No fix has been tried. One might count a wait only after a read that could have filled TCP's window.

**Tests.** The two in `WaitsTest` that end in `APause` are expected to fail.
