# O3: a frozen trader with a backlog kept its orders

Found by a model that read the fix for [held renewals](bug-o3-held-renewals-end-sessions.md). A gateway stops reading from a trader whose requests pile up, and excused its silence meanwhile.
If that trader froze on a live host, cancel-on-disconnect waited until it was read again.

**Fix.** When a heartbeat's tick finds such a trader paused, the gateway reads on, and keeps what it reads as bytes until its turn (`HeldFrames`, and the text ports' inbox). It then hears the heartbeats or their absence.
The bytes do not join the submitter's backlogs, where they would keep other traders paused.

**Left.** The earlier entry shows that any bound only moves the limit. It has moved from 4 KiB to a share of a pool: 12 MiB for a lone binary trader, where the Java client has under 2 MiB unanswered by default.
Beyond it the silence is excused as before. Closing the session there would shut the hole, but would cancel a live trader's orders for a backlog, and refuse a fast writer. Both are promised not to happen.
`TextConnectionTest.aTraderThatFreezesBehindMoreThanIsReadAheadIsClosed` shows it as an expected failure.

**A hole in the first fix.** It went by the logon, so a session that only inherited protected orders was not read ahead. Only order management knows of those, and under rules 6 a bit of its answer to the login says so.
Reading ahead for every session would need no bit, but any flood would then use up the pool that protected sessions need. `inheritedOrdersGoWhenTheirPausedHeirFreezes` was expected to fail.

**Test.** `HeldRequestsTest.theOrdersOfAPausedTraderGoWhenSheFreezes`, which was expected to fail, and `TextConnectionTest.aPausedTraderWithCancelOnDisconnectIsClosedOnlyIfItFreezes`.

**Cost.** Up to 64 MiB for each binary loop. The text ports use their existing pool.
