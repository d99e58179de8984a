# Fresh FIX orders were refused as expired (lobby-2, lobby-3)

**Found by** a model that tested [the fix of doors-13](bug-doors-13-fix-pile-traded-late.md), which caused both.

**How it showed.** After one short pause of the gateway, a firm that kept sending had orders refused although nothing waited. If its clock had gone back by 10 s, all were, until it fell silent (lobby-2).
With SendingTimes in whole seconds and a deadline of 500 ms, those late in each second were (lobby-3).

**Cause.** `Waits` fed on itself. After one wait it believed the firm's clock, and each message that this made old counted as a further wait.

**Fix.**

- Only a pile of 8 KiB starts that, since a smaller one cannot have filled TCP's window.
- The doubt about whole seconds still shortens a deadline, but does not count as a further wait.
- A Heartbeat was written after the TestRequest that it answers. If the firm's clock says otherwise it has been set back, and is corrected by the least amount that fits.

| Other option | Why not |
| --- | --- |
| Go on only after each further pile that could have filled the window | A backlog comes in small flights after a pause, above all from far away. Its orders would trade late |
| Take a steady age for a clock's step | A backlog that drains as fast as it grows has a steady age too |

**Tests.** `WaitsTest`: the two that end in `APause`, and the three with `AFullSocket`.

**Cost.** After a full socket, nothing tells a clock that was just set back from messages that are old. They count as old until the next TestRequest, which is sent about once a second, has been answered.
That breaks no promise. The manual has always said that a trader's clock which is set back makes its orders late until the next logon, and this ends sooner. `afterAFullSocketAClockThatIsSetBack...` shows that it ends.
