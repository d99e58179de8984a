# FIX orders that piled up traded long after their deadlines (doors-13)

Found by a model that tested the clients and connectors. [The fix of gateway-4](bug-gateway-4-fix-5-to-8-waits-that-deadlines-missed.md) caused it.

**How it showed.** A firm wrote 18,000 messages at once, which the gateway took at 1,000 a second. Orders with the default 5 s traded up to 14.5 s after the write. Release 0.5.0 refused them.

**Cause.** No message counted as older than the moment at which its socket was last empty. But a full socket is read to its end before TCP's window reopens, while megabytes wait at the firm. So the deadlines began again with each window.

**Fix.** In `Waits`, an empty socket proves nothing within half a second of taking a message that had waited 20 ms or more. The next message is then at least as old as the firm's clock says. The first fresh one ends that.

| Other option | Why not |
| --- | --- |
| Ignore such an empty socket, and let the pile go on | A pile's first message can count as too old by a whole pause. A firm that sends in bursts would keep that error for good |
| Always go by the firm's clock | A clock that is set back would expire orders although nothing waits |

A first draft let that age excuse a stale SendingTime too, which `EngineTest` caught. It now only shortens deadlines.

**Left.** If a reopened window brings nothing for half a second, that counts as the network's delay, which FIX deadlines leave out.

**Test.** `WaitsTest.aPileThatComesAWindowAtATimeIsAsOldAsItsSending`.

**Cost.** It [expired fresh orders](bug-lobby-2-3-fresh-fix-orders-expire.md), which a later change mended.
