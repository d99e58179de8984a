# What one key may take

## The problem

Every limit in 0.1.0 was for one link, and a key could open any number of links. Queries ran as they arrived, in the same
turns as orders: `GetInstruments` on 64 connections took a bystander's median from 13 to 233 ms. The bus's tables had one
limit for everybody, or none, so a `read` key could use up the 1,024 streams and a `publish` key could make the status
longer than a frame, which killed every bus node that was asked for it.

Reading for the rest of each kind found more:

- A `publish` key's stream has no consumer, so it is never trimmed, and at 80% of the budget it made the *venue* cancel-only.
- An append to a name that nobody had fenced also made a row, as did a commit or a retire of an unknown stream.
- `key read oms-1` could commit order management's cursor, just as `key read ledger` could the ledger's.
- A `read` key could ask for one group's results of a stream that holds no results, which a node decodes outside any handler.
- One account could fill a gateway's whole window, and everybody else's orders then waited behind it.

## Time on a replica

| Option | Why not, or what it costs |
| --- | --- |
| A rate for each kind of request | Costs differ tenfold by kind, and more by state. Every new request needs a number |
| Queries on another thread | The state has one writer and no locks |
| **Whatever is not a node's waits for the end of the turn, and is charged what it took** | A copy of each such frame |

Only the last was built. On a venue of 601 instruments and 500 accounts, the loop thread's CPU time for 1,000 calls in a
row gave, for each call: 25 us for the venue, 32 for status, 78 for accounts, 98 for balances, and 270 to 290 for totals
or instruments. So an order waits at most about 0.3 ms in a turn, and what is left to bound is how often.

The charge is the larger of the clock's reading and an estimate from the bytes. The estimate covers what comes later, such
as sending and replicating, and it is all that there is in the simulator, whose clock stands still within a turn.

A fixed tenth of the time would make `verify` ten times slower on a venue at rest, so the limit applies only while the log
moves. In the simulator a greedy reader gets 7.6 MB a second beside orders and 25 MB without them.

## A gateway's window

The backlogs already took fair turns, but only once the 512 KiB window was full, and a newcomer waits behind all of it. A
trader may now have two rounds of 8 KiB there. In `GatewayTest`, a light trader's order beside a flood is matched 1,837th;
the test's old bound was 60,000. The price is that one account's rate is tied to the time of a commit: the greedy
account in the drill placed 3.1 million orders in 8 s on a busy machine. A lone account could be given more, but a gateway
cannot see the bystanders on other gateways. Rounds have since been made to [grow with long round trips](backlogs.md#busy-traders).

Refusing a flood does not stop it, because each refusal is a report that pushes out somebody's fill. So an account whose
requests lead to nothing is read more slowly. Offered 400,000 invalid or repeated orders in 10 s, the simulated venue wrote
283,605 reports without this and 25,072 with it. The guess was 15,000: the answers come back later than the rounds are
confirmed, so a few rounds pass before each pause, and a pause is cut off at 2 s so that a mended program is soon served.

## Refusals on full disks

The gateway at first spared refusals that were the venue's fault, so as not to delay an honest trader's cancels. With disks
low, one unfunded key's `overloaded` refusals then filled 200 MiB in 34 s. All refusals now count, and the same flood wrote 30,000
reports in 12 s. That alone only slows the filling, so there is a bound behind it:

| Option | Why not, or what it costs |
| --- | --- |
| The gateway refuses by itself | A refusal uses up a number, which must be in the log |
| Trim reports harder | Takes the bystanders' reports, and the log still grows |
| Stop below some free space | The leader sees only its own disk, and a follower's may be the fuller |
| **Count the bytes let in since the group's disks became full** | After 16 MiB nobody is answered. A new leader counts anew |

Transfers are refused in the state machine, not before the log. An earlier copy may be on its way, and only a refusal that uses
up the key makes sure that it is not paid after its sender was told no.

## The reports' retention

A funded account's orders are no waste, but each writes about 64 bytes of reports. By arithmetic, the drill's greedy account
would push out 1 GiB in under a minute.

| Option | Why not, or what it costs |
| --- | --- |
| Keep reports for each account | A second store, where now one stream serves replicas, repair and gateways |
| Keep them for a least time | The flood then fills the disk, and the venue goes cancel-only |
| Refuse in order management | Work for every order, and funded tapes would be refused |
| **Pace the account at its gateway, once a round** | One account's steady rate is 14,000 a second, unless the retention is raised |

It counts requests, not reports, so that nobody's trading can slow the maker whom it hits. A loop remembers only its own
traders, but request numbers are the same everywhere, so a logon shows what was sent elsewhere. When it was sent is unknown,
so a mover can reach twice the rate, and an old account that meets a new loop starts with a sixteenth of its burst.

## Pages

A page of balances sorted all of the account's holdings, and with 400,000 of them deposed five leaders a second. A sorted index
would cost settlement, so a large account is instead searched by asset, 4,096 to a page; the same queries now depose nobody.
Such a page can be empty, which a WebSocket client could not go on from, so the gateway asks again for it. Pages of accounts,
instruments and assets have no cursor but their last item, so they skip gaps by a bit set that is rebuilt from a snapshot.

## Tokens

Order management took a login with the live token for a gateway's repeat after a failover. A second connection with that
token therefore shared the session. When either closed, the session ended with no report, and the other went on getting
fills that no revocation could stop. A new connection could also take the earlier one's late answer for its own, and
halted the gateway at the gap behind it.

A nonce for each connection would tell them apart, at the cost of a field in two reports and a word for each account. It is
not needed: order management already keeps the gateway loop and the key's serial, so it refuses a repeat from any other,
and a loop refuses a second connection itself. A session now heeds no answer from before its own login was sent.

Two seconds of simulated logons that shared tokens while 4,000 orders filled did not reach the halt, with or without the
fix. It takes a gateway that hears its follower late while it is itself heard, and `SharesTest` stages that.

## The bus

Streams are never removed, so a share of them is for good, and the owner is part of the replicated state. What 0.1.0 left
behind counts against nobody, which is what lets a filled bus be used again with no command. Only its fences are cleared,
and only those with no message behind them.

A registered consumer can hold the trim until the venue goes cancel-only, so only an operator registers one. Refusing a `read`
key's `Register` would break every program that opens its consumer with it. Letting it through while the name is registered would
let a stream of them undo a retirement that is already in the log. So it enters the log as a commit of ID 0, which finds the cursor or
fails, and means the same to older replicas.

## Sockets without a key

Any cap that refuses newcomers can be filled by sockets that say nothing, so the oldest makes way instead. The JDK's HTTP
server has no way to do that, and a higher cap would only move the number, so the pages moved to Netty.

## Revoking

Keys are derived, so the cluster does not know which exist. Barring the subject for good would leave the account with no
next key, and requiring `--serial` would break the documented command. `revoke` instead takes the serials that were printed
beside this secret or last logged on, names them, and fails if that revokes nothing new.

Order management once took revocations that the replicas' own lists refuse, of the name "risk desk" or beyond 8,192, and `setup`
failed for good as it copied them. It now has their limits, with a share for each subject. `setup` passes over impossible names,
warns of a full list, and sends 256 at once: one at a time, 8,192 had not ended after four minutes, and now 4,096 take 5 s.

## Reports before `connect` returns

No callback can know when its program has stored what `connect` returned. Holding reports until the trader's first use would
starve a program that only listens. So a listener is handed its trader first, which has no race, and for programs written
the old way reports wait for the first use or 100 ms.
