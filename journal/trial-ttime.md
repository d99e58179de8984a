# Stepping real processes' clocks under load

A model that wrote none of [the date](time-without-jumps.md) or [the tick](deadline-tick.md) tested them with libfaketime, leaving the monotonic clocks alone. Groups had three replicas, on a crowded host.
Four WebSocket traders sent about 190 orders a second: sells that expire within 1.5 s, and buys with deadlines of 0.7 to 3 s by the trader's own clock or in Unix time. Each report was checked against the host's true clock. Each case ran once.

## What held

| Tried | Result |
| --- | --- |
| Steps of 30 s to a day, ahead or back, on gateways, one leader, two members, all of matching, or everything | No late trade or misdated report. With steps alone, no deadline by a trader's own clock expired |
| A step back while a whole group or the gateways were paused for 4 s, or during three failovers of order management in as many seconds | No late trade or misdated report, and no leap of the tick |
| A crash of both groups, a reboot of matching onto slow clocks, of a leader onto a fast one, or of all order management | The same, and no `set-time` was needed. Only the last made the tick leap |
| A reader that jumped a day with the venue, before midnight | Refused. The day later had exactly its 2,965 trades, and printed the same after reboots |
| A leap second | Followed, with no dispute |
| `set-time` 30 s ahead and back, then a failover of matching | Dates were true again. The checker could not judge lateness while they were ahead |
| Steps of 20 s and pauses at each stage of an upgrade from 0.6.0 | Clean once both leaders were upgraded, and through the start of rules 7. Before that, leaders of 0.6.0 followed the steps, and one of matching filled orders after their expiry, as in [cluster-3](bug-cluster-3-4-5-clocks-in-outages.md) |

## What it found

- [slow-1](bug-slow-1-restore-on-a-slow-clock.md): a restore on a slow clock changes a printed day.
- While most of order management's clocks are ahead by more than a deadline, orders with deadlines in Unix time are refused. That is by design, but the manual also said that setting a clock refuses no order. It now names the exception.

## Leads, by reading only

- Order management logs nothing while no trader is connected. After ten quiet minutes, a rolling upgrade from 0.6.0 or a short reboot of all its hosts should therefore raise `date_guessed`, and need `set-time`.
- While order management is of 0.6.0, an upgraded matching leader's date has no source. If slow clocks are set forward then, it stays behind with no dispute, and orders can outlive their expiry.

Not tried: FIX, a rolling reboot with a majority always up, slow links, several matching groups, and a promotion.
