# Overlapping the commits themselves

## The problem

A trade waits for four commits in a row. Once replicas [apply while they sync](early-apply.md), those are 3.1 ms of a median of 5.5, and nothing local shortens them. But a leader that applies early knows its
output a sync before it is final, so the next group could already be syncing it.

## On the bare path

0a7d2b0f has the variants, and 478a0781 takes them out, since `bench-bare` must stay the yardstick that it was. The next leader gets the bytes at once, and passes them on when it has committed them *and* their sender has
confirmed its own commit. Cells are p50 / p99 in ms at 300,000 orders/s, for 4 s each and in turn, on a 32-core virtual machine that ran nothing else. The host withheld no time.

| Overlapped | Round 1 | Round 2 | Round 3 | Syncs in a row |
| --- | --- | --- | --- | --- |
| Nothing, as built | 3.17 / 4.37 | 3.12 / 4.19 | 3.03 / 4.04 | 4 |
| The last: the bus's commit of a trade, with order management's of its result | 2.41 / 3.36 | 2.37 / 3.33 | 2.59 / 3.90 | 3 |
| All | 1.26 / 1.99 | 1.23 / 1.82 | 1.31 / 1.91 | 1 |

The last takes 0.4 to 0.8 ms off the median, and 0.1 to 1.0 off the p99. All four are quicker still, but a lost entry would have to be undone in three groups, and matching's own log would no longer decide its output. That was only measured.

## The rules for the last

`testing/models/provisional.pml` holds for 3 trades and 4 terms, in 1.1 million states. It changed the design that we began with:

| We first meant | What the model shows | The rule |
| --- | --- | --- |
| A new sender's fence drops all that is unconfirmed | A confirmation is not logged at once, so a new bus leader would drop trades that readers have seen | Nothing is dropped at a fence. The new sender's blocks replace the stored ones from the first that differs |
| A confirmation names an ID | The bus may hold a deposed leader's trade under it | It carries the checksum |
| Any committed trade may be confirmed | A deposed leader's block can still replace it | A confirmation counts only once its sender's fence is committed |

A new bus leader hides what its predecessor had shown until it is confirmed again, so a reader can be ahead of it for a moment.

Showing committed trades to readers before the bus has synced them would gain the same with far less code. But then a trade that a reader has is on no disk of the bus, which is a weaker bus.

## Whether it pays

It is not built. The bar was a tenth of the real p99. With early applying that p99 was 11.1 ms in the quietest run, where the bus's commit took 0.7 ms of a middle trade and 1.2 of the slowest 1%. So the most that it
can gain is 6 to 11%, and confirmations would take some of that back. It does nothing for answers or for Kafka.

Against that, uncommitted trades would leave order management, which early applying otherwise never allows. The bus would need a part of its state that can be cut, and restores, the standby and `repair-bus` would each have to decide about it.
