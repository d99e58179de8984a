# With cancel-on-disconnect, a Close frame cuts a long burst short (venue2-4, open)

Found by a model that tested market commands and sessions. It came with the fix of O3.

**How it shows.** No fault is needed. Log on by WebSocket with `cancel_on_disconnect` and `heartbeat_ms` 5000. In one write, send 12,000 orders that lack funds, which the gateway
paces at 1,000 a second, and a Close frame. Read to the end. The last 4,400 to 4,800 are dropped, and after 12 s come `closed` ("the last requests were not answered in time") and status 1011.
Without cancel-on-disconnect, or under 0.5.0, all are applied. The trader is told, and nothing that was answered is lost.

**Cause**, by reading. To tell a paused trader from a frozen one, `TextConnection.isSilenceOwnDoing` reads ahead from the pulse's next tick. So `WebSocketConnection.onCloseFrame` runs with seconds of
requests in the inbox, where it had a few kilobytes. The 250 ms of `Session.expectFinish` start then, and the departure overtakes the rest.

**Weighed, and not built.**

| Option | What speaks against it |
| --- | --- |
| Take the Close frame in its turn | A trader may send nothing after it, so the pulse would end the session as `silent` after three intervals, and drop the tail anyway |
| The same, and stop the pulse at once | A trader that freezes after its Close keeps its orders for as long as the backlog lasts, which is O3 again |
| Do not read ahead | That undoes O3, which was worse |

A fix needs another sign of life after the Close frame, such as the trader's reading of its answers.

**Test.** `CleanCloseTest.aCloseFrameWaitsBehindSecondsOfRequestsEvenWithCancelOnDisconnect`, expected to fail.
