# Backlogs

## The refill

After a 30 s bus outage at 300,000 orders/s, new orders' answers waited up to 2.3 s. The target is a p99 of 50 ms.
An account's reports are in one order, so an answer cannot overtake an execution that was settled before it. There were
three queues:

- Order management took all 2 MiB of its window into the log, about 100,000 results, and every order passes that log twice.
- Each entry held up to 128 KiB, which the leader, the follower and the gateway each handle whole.
- With 40,000 connections, nearly every socket had an execution to send, and an answer waited for the round of them.

### The runs

Each replica had an AMD EPYC virtual machine of its own, with 4 or 5 cores, TLS, fsync, and a least round trip of 2 ms through
a software tunnel. Such machines vary by a factor of two. The tape is `burst` at 300,000/s for 58 s, and the bus's
processes are frozen from second 9 to 39. Cells are answers' p50 / p99 in ms: in the outage's last 10 s, which shows what
the machines can do, and then until no trade is over 0.5 s late, which is the refill's end.

With 40 connections, the generator and two gateways had a machine each. In the order run:

| Design | Before | During the refill | It ends after, in s |
| --- | --- | --- | --- |
| As it was (7dfae60) | 21 / 31 | 582 / 2,137 | 5.0 |
| At most 4 times the speed at which the results arose | 21 / 33 | 39 / 101 | 9.8 |
| No such limit, and 256 KiB unapplied | 23 / 44 | 60 / 97 | 4.4 |
| At most twice the speed; the tape ended first | 20 / 44 | 25 / 52 | 20.2 |
| 4 times, entries of 16 KiB, and the new rounds (below) | 25 / 55 | 32 / 56 | 9.7 |
| **Chosen**, on 79d61a0, with other machines for the gateways from here on | 18 / 36 | 21 / 39 | 9.8 |
| The new rounds, without the rest (79d61a0) | 43 / 295 | 49 / 89 | 2.8 |
| **Chosen** | 23 / 38 | 30 / 51 | 9.8 |

79d61a0 also applies on a second thread, so its gain is not the rounds' alone.

With 40,000 connections, three gateways each shared 8 cores with a third of the generator. Every row but "as it was" has
the new rounds, and every design has entries of 16 KiB.

| Design | Before | During the refill | It ends after, in s |
| --- | --- | --- | --- |
| 4 times | 28 / 152 | 142 / 458 | 9.9 |
| As it was | 30 / 145 | 259 / 600 | 4.1 |
| No limit, and 256 KiB unapplied | 39 / 199 | 160 / 630 | 5.1 |
| 4 times, and late executions sent after answers | 24 / 131 | 61 / 248 | 9.9 |
| 4 times, and late executions held for 0.4 s | 27 / 101 | 83 / 431 | 10.1 |
| No limit, 64 KiB unapplied beyond about 4 times, and late executions after answers | 24 / 94 | 135 / 394 | 6.1 |
| As it was | 27 / 112 | 422 / 969 | 4.6 |
| **Chosen**, on 79d61a0 | 24 / 88 | 41 / 137 | 9.9 |
| As it was | 28 / 99 | 329 / 618 | 5.3 |
| **Chosen** | 25 / 79 | 51 / 168 | 9.9 |
| The new rounds, without the rest (79d61a0) | 25 / 72 | 212 / 462 | 3.9 |
| **Chosen** | 24 / 178 | 58 / 239 | 10.5 |

`kestrel check` passed every run's record but two. That of the third with 40,000 connections was not checked to its end, for lack of
time. In the first it accepted the content, and then
stopped at a result that was seen 0.8 ms before its order was due, by another machine's clock. In later runs the other
machines started 20 ms late. One more run, of 7dfae60 with 200 connections, is left out: it was seconds behind before the
outage, apparently in the tunnel. Others were not ready in time, or were stopped before their outage.

### The choice

We chose 1.5 to 4 times the speed, 128 KiB unapplied, entries of 16 KiB, and late executions after answers. The price is a
refill of 10 s where it was 4 to 5, and an hour's outage at peak takes 20 minutes. Funds stay frozen that much longer.

- **A speed in the results' own time** needs no figure for the machine, and never holds live results or a sweep. A fixed
  rate would cap steady trading.
- **A small window alone** did as well with 40 connections, in half the time, which we had not expected. But it sees only the
  leader, and gained little with 40,000. Alone it would also tie the rate of live results to the time of a commit, hence the lower speed.
- **The upper speed alone** does nothing for a leader that cannot reach it. 7dfae60 settled about 700,000 results a second.
- **Holding late executions** for a fixed time saves sends, and was no better. It would also delay every execution of a
  matching group whose clock is behind another's, where a lower priority costs an idle gateway nothing.
- **Feedback from the gateways** was not built. It needs a new message, and one slow gateway would set everybody's pace.

With 40 connections the target is about met. With 40,000 connections these machines miss it with no refill at all. Only `burst` was
run. FIX and WebSocket get the pace, and not the lower priority.

## Busy traders

In an overload of 20 s, some traders' orders waited over 20 s while the median was 1 s. `SubmitterTest` shows the same with one
simulated gateway loop, and two causes.

- A trader had one round of 8 KiB for each round trip: 2,500 requests a second at 0.3 s, however empty the window was.
- Equal turns serve every light trader in full, so the few busiest bear the whole excess.

Cells are the worst wait in ms. The simulation is seeded, so each has one run.

| Design | 10,000/s, with a round trip of 0.3 s | 2,000 traders, a tenth over capacity for 30 s: the 1st, 100th and 1,000th busiest | A light trader beside four floods |
| --- | --- | --- | --- |
| As it was | 7,272 | 21,614; 670; 667 | 18 |
| A round is a quarter of what is in the window | 7,272 | 20,855; 670; 671 | 19 |
| A round is 1 MB for each second of round trip | 527 | 20,855; 670; 671 | 58 |
| **The same with 0.5 MB** | 527 | 20,855; 670; 671 | 18 |
| A turn is an eighth of the backlog | 7,272 | 14,504; 2,975; 1,105 | 18 |
| That, and a quarter of the window | 7,272 | 5,429; 4,246; 1,218 | 19 |
| That, and 1 MB | 527 | 5,454; 4,210; 1,211 | 58 |
| That, and 0.5 MB (d2ea435) | 527 | 5,464; 4,161; 1,229 | 18 |

We first blamed the rounds alone, and larger ones changed almost nothing in the overload. Serving in order of arrival was not
built, since one flood would then delay everybody.

We first chose the last row, and took it back. The gateway cannot tell a busy trader from a flood. On a leader that 500 light
traders already fill, a flood got 26% of its loop where equal turns give it 5%, and after 10 s they waited 2.4 s instead of 0.55.
The promise that no key takes more than its share forbids that. So rounds grow with the round trip, turns stay equal, and a
lasting overload still falls on the busiest traders. With equal turns alone the others still waited over a second, because
the flood's larger rounds filled the window. So a round grows only while the window is under a quarter full, and not for an account that has used up its share.
