# A restore decides once which rows count

## The problem

A restore undoes rows that ledgers may hold. Up to 0.6.0, the statement of its day was made of whichever of them the ledgers held when it was read. So the day changed whenever more arrived.
Models that tested the operator's tools found one way in after another: a later backup, an emptied ledger, a lost plan file, a standby's second ledger, a rebuilt host. Each fix guarded one way, and
one of those fixes had to be reverted ([soffit-2](bug-soffit-2-one-ledgers-stale-gap.md)). Nine such bugs were open.

## The decision

Let the rows arrive. A restore that loses data, or a promotion, writes a cutoff: ranges of IDs that are unknown, empty or undone. It goes into the opening that begins the new generation of `changes-1`. Ledgers store every row, and readers apply the cutoff.

| Where to keep it | Why not |
| --- | --- |
| In each ledger's gaps, as 0.6.0 did | They are lost with the database, and two ledgers disagree |
| In the plan files | They are lost with the host, and a plan may never have been carried out |
| In the replicated state | The next restore replaces that with an older one, and statements must work while order management is down |

A model ran the design against the statement classes of 0.6.0, with one group and 250 steps a seed. Of 60 seeds, 45 failed without the readers' view, and 27 without the rule for where counting ends. With everything, 400 passed.

## What the planner counts

`CutoffPlanner` is pure. It counts rows of one generation only: the newest whose opening and cutoff it can read, or else the backup's. The model's first planner counted across generations, and so hid rows that an earlier cutoff had counted.

| Case | It counts | Why no more |
| --- | --- | --- |
| Every group heard, at the same results, and all rows there | All | |
| One group | Through the last change whose trades are all there | [A trade can outrun its deposit](bug-one-stream-outruns-the-other.md) |
| Several groups | Nothing after the backup | [corbel-2](bug-corbel-2-takers-group-lost-before-its-trade.md) |
| A promotion | Its cut, and its interim generation | The old site may have gone on |

**Holes.** The design counted rows on both sides of a hole, and listed each hole. The planner stops at the first instead. A day with an entry behind a hole had to fail anyway ([truss-3](bug-truss-3-entries-behind-an-excused-gap.md)), and is now printed.
A restore's cutoff also has a fixed size, two lines a stream.

**A heard group may be an old disk.** The old proof asked that the ledgers reach its end. The new one also asks that they go no further, or the rows beyond would be called empty, and a printed day would lose them.

**Several groups, considered and not built.** Counting each group up to some change needs all of them to have settled exactly the same fills there, because a statement places a maker's fill from the taker's stream. Under load no such changes exist.
So a venue with several groups on separate hosts usually has no statement for the restore's day. A better planner would need no new format.

## Getting it into the opening

The cutoff follows the state in the restored image (`LossyRestore`). It cannot be in the state, because the backup may have older rules with no room for it.

The design had the group take no snapshot before its first entry. But a keeper's checkpoint is a snapshot too, and a backup of 0.1.0 opens only when the second rules start. So an image carries the cutoff for as long as it is unwritten.

A new leader now starts the sixth rules before its first entry. From an old backup, that wrote marks and brokers' claims ahead of the opening, where readers look for the cutoff. While a restore's opening is due, the marks are left to it, and the claims follow it.

`Plan` and `LossyRestore` have format 2. A node of 0.6.0 would pass over the new field and write another opening, so it must refuse them.

## Gaps of earlier releases

Nothing is converted. A stored `restore` or `unproved` gap stands in for a cutoff, so no backup fills it. It says where the rows ended, and so holds only for its own first ID: a gap that is shortened or guessed becomes `jump` or `lost`.

The design deleted all copying of causes between ledgers. A small part stays (`Gaps.adoptCause`). A ledger that was behind at an old restore shortens its gap as it mends, and would otherwise never get the cause back.

The design also let mending fill such a gap from any ledger. One emptied ledger with a later backup would then have spread its rows to all, and the old day would have been refused for good. So such a jump gives way only to another ledger's like it.

A ledger rests for nine times as long as its last pass took, and a silent peer made that pass long. In `SilentLedgerTest`, rows that counted were still not copied a minute after their ledger had returned. It now asks again after 5 s.

## What it costs

- Planning reads every row since the backup, where it read only the changes. A backup reads the whole record, so this is less than one backup's work. It was not timed.
- After an unproved restore, the day may leave out undone entries that a ledger holds. The tables keep them.
- A backup of a venue that 0.6.0 restored with a loss needs every ledger ([J15](bug-j15-backup-fails-while-a-ledger-is-away.md)).
- Old copies of both the bus and the ledgers still pass for whole ([truss-2](bug-truss-2-an-empty-bus-proved-the-record-whole.md)).
