# Requests that came before a clean close were dropped

Found by a model that tested real processes: `cancel_all` and then a WebSocket Close left the orders open in over half of the tries.

**Cause.** Every end of a connection was treated as a failure, after which the trader would come back and send again. Netty answered a Close at once,
and then the inbox and the session's backlog were cleared. The tests showed the same at the end of a TCP stream on all three protocols, and in
`Trader.close`, which stopped its loop with requests unsent.

**Fix.** The end of the input takes its turn behind the messages, and the disconnect behind the requests (`Session.finish`).

| The trader | The gateway or client |
| --- | --- |
| Sends a Close frame | Answers it after the last request's answer. If it ends the session first, it sends `closed` and the status 1011 |
| Ends the stream | Enters all that it has read, and then ends the session |
| Calls `Trader.close` | Waits for the answers. Only flushing would not do: closing a socket with reports unread resets it, and the kernel drops what is unsent |

A connection that ends before its logon is answered is still dropped whole, since [such a logon must oust nobody](bug-o4-late-logon-ousts.md).

**What pulls the other way.** A crash also ends the stream, and cancel-on-disconnect must not wait behind the dead trader's backlog.

| Option | Verdict |
| --- | --- |
| Drain only sessions that did not ask for it | No. A session can inherit orders to cancel, and only order management knows. A last `ioc` would also be lost |
| One short limit for all | No. A `cancel_all` would be lost in any hold of the input |
| After 250 ms, send the departure past the batches | Taken. Order management heeds such a departure only if the session has orders to cancel. Others get 10 s |

The backlogs of traders who have left are counted apart. Otherwise one key could leave 8 MiB behind, and keep every paused trader of the loop paused.

**Limits.** Without an answer nothing is promised. The requests are dropped if the gateway dies or sees no leader for 3 s, if the account logs on again first, or if a
reset overtakes them. A trader who waits for the answer to its Close, Logout or `close` is told.

**Tests**, seen to fail before: the six of `CleanCloseTest`, and `HeldRequestsTest.theBacklogOfATraderWithNothingToCancelIsEnteredAfterItHasLeft`.
`theOrdersGoWhenTheTraderLeavesABacklogBehind` holds what must stay. The first three versions of the simulated test passed without the fix: a guessed number of orders
left either no backlog or a paused link, which in the simulator does not show its close. It now watches the gateway's gauge.
