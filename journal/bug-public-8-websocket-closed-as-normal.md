# Every WebSocket closed as normal, and some twice (public-8)

Found on real processes by a model that checked the gateway and the feed against RFC 6455.

**How it showed.** After `closed`, the gateway's Close frame had status 1000 whatever the cause, so Python's `websockets` ended its loop with no error. After a bad frame, both sent 1002, 1007 or 1009 and then a second Close frame with 1000.

**Cause.** Three parties sent Close frames: the connection, Netty's decoder, and Netty's protocol handler whenever a channel closed without one having passed it. The decoder's do not pass it.

**Fix.** Only the connection sends one. Netty's two are switched off, and a bad frame reaches the connection with its status, so it now gets a `closed` message too. A cause that asks for a retry has 1013, and any other 1008.

| Other option | Why not |
| --- | --- |
| A private status for each cause | The `closed` message has the cause, and so has the gateway's frame as its reason. Libraries know only the registered ones |
| Switch off only the handler's frame | The decoder's could still be followed by the connection's |

**A trap**, found by reading. Netty fails every write after a Close frame. The gateway closes once an empty write behind its last message has left, so it would have closed at once, and cut a slow reader off before `closed`. `ControlFrames` passes writes on.

**Left.** A connection that is closed with input unread is reset behind the Close frame, as before.

**Tests.** `CleanCloseTest.aBadFrameGetsItsCauseAndOneCloseFrame` and `aCauseThatAsksForARetryHasItsOwnStatus`. The feed shares the codecs, and has no test of its statuses.
