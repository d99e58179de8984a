# With cancel-on-disconnect, a Close frame cut a long burst short (venue2-4)

Found by a model that tested market commands and sessions. It came with the fix of O3.

**How it showed.** A WebSocket trader with `cancel_on_disconnect` sent 12,000 orders that lack funds, which the gateway paces at 1,000 a second, and a Close frame.
The last 4,400 to 4,800 were dropped, and it got `closed` and status 1011. Under 0.5.0 all were applied.

**Cause.** To tell a paused trader from a frozen one, the gateway reads ahead. So it saw the Close frame with seconds of requests in the inbox.
The 250 ms of `Session.expectFinish` started then, and the departure overtook the rest.

**Fix.** A Close frame that was read ahead waits for its turn. The 250 ms still start at once if the socket closes, the trader stops reading, or order management holds requests back.

**A wrong guess.** We first rejected this, because a trader that freezes after its Close frame would keep its orders while the backlog lasts. But a live trader can do nothing after that frame either, and both have asked for those requests to be entered first.

**Test.** `CleanCloseTest.aCloseFrameWaitsBehindSecondsOfRequestsEvenWithCancelOnDisconnect`, which was an expected failure.

**Cost.** Such a trader's orders are cancelled after its backlog, as in 0.5.0.
