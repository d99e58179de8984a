# Trying to break HTTP consumers and the Python client

A model that wrote neither [the consumers](consumers-over-http.md) nor [the clients](python-client.md) read them, and then used them on real processes, on four cores of a crowded host.
The Python package came from a wheel, outside the checkout. Each scenario ran once, and no bug was planted to try the checks.

## Found

- [The Python client dated its IDs ahead](bug-python-ids-ran-ahead.md), so an order entered after its deadline.
- [The CCXT adapter replaced a caller's ID](bug-ccxt-replaced-an-id.md), so an order was placed twice.
- Healthy ledgers and APIs logged [stalls](stalls.md) of up to 30 s, over 200 lines in eight minutes. Their workers rest inside a job. The lines for paused processes were right.

## What held

| Scenario | Checked |
| --- | --- |
| Three replicas and two APIs, behind proxies that cut the connection at 5% of their reads of answers. Leaders and APIs were killed or paused for 11 s, and so was each whole group paused | Four readers, two under one name, had each of 1,939 trades or 3,014 results once and in order. Their decimals equalled the ticks and lots that `tail` gave |
| The same run's 3,115 orders | Each was looked up. Two were refused, and had no fill. The others' fills equalled the stream's, no fill lacked its order, and the base balances added up |
| While reading: a group of each of order management and matching added, a change of tick, amends, a delisting, a restart of the bus, a restore with loss, and `repair-bus` on an empty bus | Nothing was skipped or repeated. The restore gave 410 on all four streams, and reading went on from 2^48 |
| Kafka with one broker, which was paused. The API and order management were killed | Two readers under one name had each of 347 trades once. After a reset or a retirement, an old `next` could not commit |
| About 35 malformed calls, and wrong keys | Each got a 4xx that named its cause, and moved no cursor. A commit backwards changed nothing |
| Seven kinds of market buy under 0.6.0, in a mixed cluster and under rules 7, and stops that waited through the upgrade | `sized_by` and `/v1/closed-orders` were as the manual says, before and after sealing |

## Odd, but no wrong answer

- A commit beyond the stream's end gets 503, which the Python client repeats for a minute. That is right while a lost tail is refilled, and the API cannot tell the two apart.
- A commit does not check the checksum in `next`. One that was edited by hand moved its own cursor past unread messages.
- On Kafka, a reader that the API still had open read on after its name was reset or retired. Its messages were true, and its next commit was refused. Nothing in that code depends on the bus.
- A trace of the first request after a restart of every group had no times for the bus or for the request itself. We did not find out why.
- The adapter's `fetchOpenOrders` ignores `since` and `limit`.

## Orders that expired 2 s early

[An earlier trial](trial-early-apply.md) saw that beside a starved leader. By reading, it breaks no promise. A deadline promises that no order enters late, and [doubt shortens it](../docs/trading/deadlines.md#clocks) with no bound:
by a gateway's pause, and by the quickest recent trips between the nodes. `RemoteClock` keeps its best reading, so one slow trip costs nothing, but on starved cores a new leader's first trips may all be slow.
We did not repeat that run, so which of these it was is not known.

## Not tried

A promotion or a switchover, a forced admission, a killed broker, Kafka with credentials, TLS, a consumer beside the peak load, and the adapter through real failovers.
