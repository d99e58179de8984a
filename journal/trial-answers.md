# Trying to break the fixes of wrong answers in 0.7.0

By a model that wrote none of them. All of it ran on real processes, on four cores of a crowded machine, so no time here measures speed.
It found one bug, [quoted-1](bug-quoted-1-a-quoted-fix-order-was-entered.md), which is fixed.

## What held

| Tried | Result |
| --- | --- |
| The 19 scripts that showed the bugs of 0.6.0 | 18 are right. That of replay-1 could not be staged, since its load ended before the crash was due |
| That script with a crash after 35 s of load, and one core for the member with the longer log | It was elected 14 s after it had read its snapshot, and trades came 1.2 s later |
| Market buys among limit orders, stops and replaces, with fees, auctions, halts and changing bands. Two order-management groups, two accounts with little cash, 1,994 trades | Each balance equals the sum of its fills and fees. None was seen negative, nothing stayed frozen, and `verify` passed |
| Cancel-on-disconnect while order management was frozen for 4 s, frozen twice, or dead for 12 s | Traders that came back kept their orders. One that left and one that never came back lost them |
| The same behind 14 MB of resent requests, with heartbeats of 1 s | A frozen trader's order went 3.9 s after its last write. A live one's stayed for the 14 s that I watched |
| A rebooted bus of one member | Beside running groups it was ready in 2.6 s. Alone it waits and says why, and goes on once matching starts |
| A second ledger on the first one's SQLite file: by its path, a link to it, a link to its folder, a percent-encoded URL and a hard link. Also `:memory:` and tmpfs | Each is refused with its cause. For the first five, `start` exits with 0, and the process then ends with the cause in its log |
| 75,111 requests of every protocol on three replicas with tiny segments, under 11 faults: kill, reboot, wipe, old disk, replay, cut, freeze and handover | An independent checker found no breach. Output came at most 1.9 s after an election |

## A disk that is put back twice

A start that finds its disk behind its witness notes the loss on that disk, and clears the witness. If the old disk is then put back again, nothing remembers the loss, and the start looks like one after a reboot.
A deposit was confirmed after the disks were copied.

| Disks put back | First time | Second time |
| --- | --- | --- |
| One of three, beside one current member | No leader | No leader. With the third, the deposit is there |
| Two of three | No leader | The current member leads, and the deposit is there |
| Three of three | No leader | A leader **without the deposit**. The bus and matching refuse its term |
| One of one, also in 0.6.0 | No leader | A leader **without the deposit**, and an alarm that the bus holds more than it has produced |

The last two rows lose every copy, which the fault model does not cover, and one reboot would clear the witness too. So I changed nothing. A mark of the loss in the witness would catch these two until a reboot.

## Wrong guesses

- Prices that were drawn without regard to the band gave only 40 trades in the first run of market buys, which showed little.
- The percent-encoded URL seemed to be accepted, since its ledger was alive after 9 s. With a longer wait it was refused like the others.

## Not tried

- A ceiling for market buys that is lost in a restore or forced admission. By the code, a quiet book repeats it only at its next trade, so buys could end as `cash_spent` until then.
- PostgreSQL's settings, five members, Kafka, a standby site, and backlogs over FIX and the binary protocol.
