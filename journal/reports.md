# Getting reports to gateways

## The problem

Every gateway loop read the whole reports stream from the order-management leader. On one machine that was a third of the
leader's time. On separate machines the leader sent 65 MB/s to 4 gateways and 204 MB/s to 20, and with 20 it kept losing
its leadership. So the loops that 40,000 connections need made the busiest thread of the cluster busier.

## Options

| Option | For | Against |
| --- | --- | --- |
| Every loop reads everything from the leader (00443be) | The stream's own checksum covers it | The leader's work and bytes grow with the loops |
| One feed a process, dealt to its loops (not built) | Divides that by 2 to 4 | Still grows with the gateways, and sessions would no longer be one thread's, which the simulator relies on |
| A stream for each gateway, written by the state machine (not built) | Ordinary streams | Traders move between gateways, so a resume would have to search them all |
| The leader picks by account (not built; it is the fallback of the next) | No member can be stale | A send costs 8 us or more, and there is one for each loop and turn |
| **Followers pick by account (3dc328b)** | The leader sends no reports, and a feed outlives a failover | A follower can be frozen, slow or cut off, and hears of a commit a little later |

## How it stays safe

A follower's buffer holds only committed output, so the worst that a stale one can do is be late. Each excerpt must start
at the ID and checksum where the last ended, whichever member sent it. A report that is wrongly left out shows as a gap
in its account's numbers, at the account's next report.

A login must not be answered before its account is being picked. So a loop waits for the follower to confirm the account
before it submits the login. A new subscription needs no such wait: it names every account, and starts at an ID that is
already committed.

We first meant to have the follower judge itself, by when it last heard its leader. That would miss a frozen follower and
a cut between it and the gateway. Comparing the members' ends from the gateway covers all three with one rule.
`ReportSourceTest` freezes, kills and cuts off the chosen follower.

## What went wrong

In 3dc328b a feed that was behind had a pass over the stream to itself. With 24 loops on separate machines, one stall of
a follower made all of them move at once. Their passes then kept the next member late, and the cluster did not recover.
One machine, with 8 to 12 loops, had not shown it. Since d163434 the feeds that are behind share a pass.
