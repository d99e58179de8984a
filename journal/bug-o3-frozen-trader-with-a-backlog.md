# O3: a frozen trader with a backlog kept its orders

Found by a model that read the fix for [held renewals](bug-o3-held-renewals-end-sessions.md). A gateway stops reading from a trader whose requests pile up, and excused its silence meanwhile.
If that trader froze on a live host, cancel-on-disconnect waited until it was read again.

**Fix.** When a heartbeat's tick finds such a trader paused, the gateway reads on, and keeps what it reads as bytes until its turn (`HeldFrames`, and the text ports' inbox). It then hears the heartbeats or their absence.
The bytes do not join the submitter's backlogs, where they would keep other traders paused.

**Beyond the room.** Any bound only moves the limit, and a crowd leaves none. Silence beyond it was excused for as long as order management held requests back, which has no limit.

| Option | Result |
| --- | --- |
| Close the session | It cancels a live trader's orders for a backlog |
| Send the trader away, with 5 s to return | Our first plan, dropped on reading: logons wait among the held batches, so a live trader could not return in time |
| **Read on, drop what does not fit, and send the trader away once requests flow again** (`Overrun`) | Chosen. Silence is heard and not guessed, it needs no memory, and the trader repeats its requests as after a gateway's death |

At first it started only when the group had confirmed nothing for 2 s, so that a fast writer that was only slowed was never dropped from. Since a frame can now be dropped, no room need be set aside for a read then, so a crowd with small backlogs is held whole.

**What that left.** A trader that froze behind more than is read ahead, while its backlog moved, was noticed once the two kernels' buffers had been read.

**Why we thought that it had no fix.** It would have to keep three promises: a frozen trader is noticed within three heartbeats, a fast writer is slowed and never refused, and memory and disk are bounded.

1. Take a live trader that writes faster than its share. Whatever the gateway reads ahead into, memory or disk, fills. From then on it can read only at the share's rate, and both kernels' buffers fill too.
2. Now let that trader freeze, or not. Its kernel goes on sending what it holds, and answers every probe. So in both cases the gateway gets the same bytes at the same times, until those buffers are empty.
3. At the default share a megabyte of binary orders takes about 5 s, and of refused ones over a minute. Linux lets each buffer grow to several. The trader's host sets the size of its own.
4. So for longer than three heartbeats the gateway must treat both alike. Either it closes the live one, or it keeps the frozen one.

A smaller receive buffer or a spill to disk only moves the numbers. A way out needs something new from the trader: a second connection for heartbeats, or a window of unanswered requests. A stock FIX engine has neither.
The Java client has the window, as `withMaxUnanswered`. The gateway is also still entering that trader's own orders all this time.

**The flaw in that proof.** Step 2 assumes that the gateway may not drop bytes. But `Overrun` already did, and a dropped request is not a refused one: the trader sends it again.
So `Overrun` now also starts once the room for reading ahead has been full at every tick for two heartbeats. The promise changed by one clause: a live writer with protected orders that stays so far ahead must reconnect.

"Unheard for two heartbeats" would not have done, as the design first put it. A moving backlog frees room many times a second, so a frozen trader's old bytes are heard all the while. Nor would "not read at the tick", which a tick can miss.
Starting at once would notice a frozen trader two heartbeats sooner, but would send a live one away for a single long burst.

The first version (see the test below) passed by its timing. With little room, what was kept drained before three heartbeats had passed, so the frozen trader was sent away, and had 5 s to return.
Now a trader is sent away only once it has been heard after a whole tick of listening. Old bytes that take longer than that to arrive still earn it the 5 s.

`HeldRequestsTest.behindAMovingBacklogHerOrdersGoIfSheFreezesAndOtherwiseSheLosesNothing` has 30,000 requests drain at 1,000 a second: frozen, her order goes within 7 s; alive, she gets every answer and keeps it.
`TextConnectionTest.aTraderThatFreezesBehindMoreThanIsReadAheadIsClosed` was expected to fail.

**A hole in the first fix.** It went by the logon, so a session that only inherited protected orders was not read ahead. Only order management knows of those, and under rules 6 a bit of its answer to the login says so.
Reading ahead for every session would need no bit, but any flood would then use up the pool that protected sessions need. `inheritedOrdersGoWhenTheirPausedHeirFreezes` was expected to fail.

**Test.** `HeldRequestsTest.theOrdersOfAPausedTraderGoWhenSheFreezes`, which was expected to fail, and `TextConnectionTest.aPausedTraderWithCancelOnDisconnectIsClosedOnlyIfItFreezes`.

`theOrdersGoWhenSheFreezesBehindMoreThanCanBeHeld` and `ifSheLivesSheLosesNoOrderAndNoRequest` cover the dropping.

**Cost.** The binary loops share an eighth of the heap. At first each had 64 MiB, whatever the heap. The text ports use their existing pool.
A live trader whose messages were dropped must reconnect, and loses its orders if that takes over 5 s.
