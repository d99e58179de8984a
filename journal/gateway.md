# What a gateway keeps

A gateway has to hide a leader's death, let a trader resume anywhere, and survive slow readers and floods, for 40,000
connections and three wire formats, with no state of its own. Only the options with numbers below were built.

## Unanswered requests

| Who keeps them | Cost |
| --- | --- |
| The client only | Every failover is a round trip to every trader, and FIX and JSON clients would each need the logic |
| The gateway, request by request, until answered | A table entry and a cache miss for each order |
| **The gateway, batch by batch, until applied** | One copy of each batch, bounded by the 512 KiB window |

Once a batch is applied its answers are sure to appear in the reports stream, so nothing finer is needed. The client
still keeps its own copy for the loss of the gateway. Resubmitted batches draw repeated answers. The first plan was a
marker that told order management to keep quiet about them; it would also have silenced a trader's own resend in a batch
that had been lost, so the session filters them instead.

That filter first counted the trader's resends of each number, and passed on that many replies. The audit showed it wrong: during a
failover the reply to the resubmitted *original* took the place of an altered resend's, and the trader never saw `other_content`.

| Mending it | Why, or why not |
| --- | --- |
| The gateway compares contents itself | It must keep 64 fingerprints for each account, on every order's path, and does not know an earlier session's |
| A tag that order management echoes, or batches that it recognises | Exact, but only once new rules are on, so the old filter would stay for upgrades |
| **A probe behind each resend**, with a number that always skips ahead | Its refusal marks the place in the stream. Exact with every release, and costs only resends, which are rare |

## Logins that come late

A frozen gateway can wake and submit the logon of a client that has since moved on. With "the newest login wins" that
ousts the client's live connection, and a client that rightly does not fight back then stays out. So a token names the
client and counts its attempts, and only a first logon may take over from another client.

## A gateway that is cut off

Traders are sent elsewhere after 3 s without a leader. That was counted from when the link to the leader closed, and a
silent link is only closed after 3 s of its own, so a partition held them for 6.3 s. It now counts from the leader's last
word, whether the link is closed or silent. Halving both timers would have kept the sum, and halved the patience of every
other user of such links.

## Missed reports

A gateway could keep a queue or a cache of recent reports for each account. It keeps none. A trader who reconnects and
one who reads slowly are both just behind, and are served by scans of the stream. Report numbers decide what is missing;
the stream ID is only a hint, so a wrong one cannot lose anything.

Three guesses were wrong:

- **Scans 2 ms apart.** In the simulator, 999 reconnects spread by their back-off made 172 scans, because a short scan
  ends before the next trader arrives. They now start at least 20 ms apart, and `GatewayTest` holds them under 100.
- **One queue limit shared by all sessions.** By arithmetic it left 50 KB each at 5,000 sessions a loop, less than a busy
  account's reports during one failover. Now only the sessions with long queues share the budget.
- **At most 64 timers a cycle**, to keep waves of heartbeats out of the orders' way. In the first full benchmark the
  gateways were saturated, 1,183 traders were disconnected and some waited 36 s. A saturated loop has few cycles a
  second, so heartbeats and logons queued behind each other. Timers that are 10 ms late now ignore the limit. A run on
  an overloaded machine still had 499 disconnects after that, so a late tick also sends a heartbeat at once.
