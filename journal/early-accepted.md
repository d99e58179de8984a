# An early `accepted`

**Problem.** An order is safe once matching has committed it, but its trader hears only after a third commit, which does nothing but give the answer a report number. That is a quarter of an answer's wait on one machine, and two of six steps between zones.

**Decision.** A trader asks at logon. Its gateway names the account to order management's leader, which joins each arriving receipt with its own `orders` stream (`EarlyAnswerDesk`). Both are committed and agreed output, so the answer
needs neither the lead nor the state machine. No log, rule or stream changes.

A receipt says only "your next n". The leader therefore counts along an unbroken run of receipts from one sender, and takes the count's start from the machine once a majority has agreed on that state (`ReceiptPlace`).
So the first requests after any failover get no early answer.

| Not built | Why not |
| --- | --- |
| Passing on the reports that are computed before their commit | They would carry one replica's unchecked numbers, and uncommitted state must reach nobody |
| Gateways read receipts from matching | One hop fewer, within a zone, for a link from every loop to every matching node. And a gateway does not know the order of the requests |
| Sending every answer to every gateway | No index at the leader, but each loop would read the whole venue's flow |
| A message of its own | Gateways are upgraded first, and an older node closes a link on an unknown message. It ignores a change to a subscription that it lacks |

**What we missed at first.** A session that has been taken over learns so from the reports stream. Until then it goes on numbering requests that will never take effect, and its successor uses the same numbers. The first build told it
"request 4 is accepted" of the successor's order. We found that by reading, and then staged it. Now each answer names the account's last login in the reports stream, and a gateway that has not read so far drops it.

**Mass cancels** get none: one may go out in parts, which look like whole requests in the stream.

**Cost.** Nothing while nobody asks. Otherwise the leader's loop reads all orders and reports once more, and the gateway makes one more send for each such request.

**Tests.** `EarlyAnswerTest`, and `WebSocketTest.anEarlyAnswerSaysWhatTheReportDoes`. In a third of the simulator's later seeds all traders ask for it, and an early answer that differs from the numbered one is a violation.
