# Backup, restore and a lost majority

The options below were weighed by reasoning, and only the chosen ones were built. [Generations](generations.md) and
[hosts](hosts.md) have their own pages.

## One moment in a cycle

Order management feeds matching, and matching feeds order management. Whichever is snapshotted later may have received
what the other's snapshot has not yet sent, so no order of snapshots is safe by itself.

| Option | For | Against |
| --- | --- | --- |
| Markers through the streams (Chandy-Lamport) | No pause | A new kind of message in every stream, Kafka's too, and the messages in flight must be saved and replayed |
| Roll matching forward at restore | No pause | Needs the orders after its snapshot, which are trimmed within 100 ms |
| **Hold new requests until nothing is in flight** | The snapshots alone are the backup, and their heads prove it | Requests wait for about one trip through the cluster |

The hold ends by itself, so a dead tool cannot stop trading. Nothing rests on its timing: the tool compares the stream
positions inside the downloaded snapshots, and tries again if they differ. Because nothing is in flight, a restore can
move both ends of each stream by rewriting only the head of each image.

Three backups in a row at 10,000 requests/s held requests for 105, 101 and 91 ms, each at the first attempt, and the
record of that run passed (85cf1bc, 32 cores at a load average near 100, the tool's cold start of each call included).

**The leaders' own snapshots got in the way.** Once they came every second, 5 of 9 attempts under load failed with "snapshots
are of different moments". A snapshot that was asked for during another started after the hold had ended, and the next one
could replace it before it was read.

| Option | Against |
| --- | --- |
| Count on automatic snapshots being rare | With a large state one takes seconds, so backups would still fail by chance |
| Hold requests until the running snapshot ends | Traders wait for those seconds |
| Abandon the running snapshot | An image must be read to its end before another starts |
| **Put off automatic snapshots from before the cut until the files are open** | One more message. It lapses after 5 s and yields to a full log, so a dead tool harms nothing |

With a snapshot due every 256 KiB of log, at 15,000 requests/s on a busy machine, nine backups took 11 attempts on 0.2.0 and 9
afterwards (73c0618, one run each).

**The record ran past the cut.** A ledger hands out 4,096 rows at a time, and each stream's file ended with a whole piece. So a
backup could have a trade and lack the deposit that paid for it. Pieces are now cut when written, and again when read, for older
backups.

## Which numbers go on, and which jump

At first published IDs went on from the bus's tail, so that consumers kept one chain, and jumped only if the bus was gone. But a
bus that is forced from a stale member, or a Kafka that loses power, has a tail that looks whole. Result 2 went from `cancelled`
to `fill` that way.

| Option | Against |
| --- | --- |
| Go on from the furthest reader | Readers that are not registered, or have not committed, are unseen |
| Jump only if the bus was ever forced | A third case, and it is silent about Kafka |
| **Jump whenever anything is lost** | Consumers must be taken over the jump |

That cost is also a gain: a consumer that read on in silence kept trades which the venue had undone. The jump is the position at
which a late group's streams already started, so `setup`, Kafka's publisher and the ledgers needed no new path. It replaced
the refusal of a short bus, and the special tail of an empty topic. A restore that loses nothing rests on order management's
log, and the bus can only take that proof away.

Nothing survives to say how far the other counters had got, so they always move by 2^48. That makes a sequence or a report number
7 bytes on the wire, where it was up to 4 or so.

The first plan left report numbers alone and relied on the gateway's `ahead` check. That check passes once the restored
account has had as many new reports as were lost, and the trader then misses them in silence. Jumping them reuses the
path that already exists for expired reports. Request numbers stay, because only the trader advances them.

## Judging a survivor

Its status is no guide: a node with no leader has applied only its snapshot. Applying the rest for real cannot be undone.
So it replays its log on a spare machine, and the outcome is compared by checksum as well as by ID, since an uncommitted
tail of an old term gives other messages under the same IDs. There is no flag to admit one that lacks entries. The other
group has acted on those entries, and only a restore makes the two agree again.

## What a restore would undo

On 0.1.0: back up, withdraw, revoke a key, restore. It exited with 0, the money was back and the key worked, because
neither change left order management. The changes stream now carries both, and the ledgers keep it after the bus has
trimmed it. That names a loss, but does not prove that there is none: a withdrawal is answered before the bus has it, and
a resting order never gets there.

| Proof that nothing is missing | Verdict |
| --- | --- |
| The bus's tails equal the backup's | False. `RestoreTest` stops the bus and then revokes a key |
| Answer a change only once the bus has it | A halt or a revocation would hang during a bus outage, just when it is wanted. Resting orders stay unseen |
| Replay the stopped folders in the tool | An old disk looks valid, so the tool would need a second copy of the admission rules |
| **Start order management alone, and let it elect a leader** | The election is the proof, and the leader publishes what was left, so it is named and posted. It costs a start of the group, and works only where a majority's folders are |
| Always ask for the flag | A flag that is always needed is always given, unread. It remains for separate hosts and lost folders |

A group that is younger than the backup is founded on a head with no state behind it. Formatting it would not do: its
streams would start at ID 1, below the bus's tails.

Two things went wrong on the way. The opening after a restore named the backup's last result, so the ledger added the
undone trades to the new opening balances, and `verify` found an account at 4 units with entries of -2. It now names the
tail that the restore passed over. And once changes were a stream, the old rule would have refused every survivor that
lacked one deposit, leaving only a restore, which loses more. No other group acts on a change, so such a survivor goes on
from the published tail. The skip is in the same entry as the new era, so that nothing is written under a used ID.

## Coming up halted

The manual said to repeat revocations and transfers "before you let traders in", but the venue opened with the first leader. A
revoked key spent money that had been paid out.

| Where the halt and the revocations go | Against |
| --- | --- |
| `up` sends them | On separate hosts the nodes start without it, and a trader can be quicker anyway |
| A new field in the image's head | The head is part of the digest, which must equal an older release's |
| Inferred from the jump in IDs | A node that replays an older release's restore would diverge |
| The tool loads the state and applies them as commands | Their output, such as cancels for a closed session, would be lost |
| **A record after order management's image** | Only a restore writes one, and older images simply end |

The keys come from the changes stream and from order management's own folders, which are now asked even when the bus is gone.

## Chains of recoveries

Each procedure had a test, and the faults were where two met: a jump and then an emptied ledger, a removed account and then a
second restore. `RecoveryChainTest` takes real processes through every procedure in an order drawn from a seed. After each it
compares every ID with all that the bus ever showed, and every statement with a model. The simulator would be quicker, but runs
neither the tools nor the ledgers, where the faults were.

A ledger with an empty database takes everything before the bus's trim point for lost, the jump included. Calling every gap that
ends at a generation's start harmless would hide real losses before it. So a gap is refiled only as far as a backup or another
ledger knows that a restore made it.

One case escapes that: while the trim point is exactly a generation's start, an empty ledger cannot tell the jump from the
start of a group that was added after a restore. The changes can, since such a group's first opening has the cause `start`. So
statements and `verify` take a record that begins with any other opening to have lost its past.

A forced admission first only named the revocations that it lost, and the keys worked again. Repeating them from the command
would leave a moment in which they work. So every running member is handed the keys beforehand, and whichever leads puts them
in its log before any input. A member that restarts between the command and its election forgets them.

## What the tests found

- **A forced admission could be spent on nothing.** On a busy machine a forced group stayed without a leader for good.
  The simulator reproduced that by stopping the empty peers just after the election: the force had ended with the
  election, before any peer was admitted. It now lasts until the node has a majority.
- **A trader who logged on after the backup was shut out** by the restored, older login. The first login after a restore
  is now always accepted.
- **`tail` cannot show the missing range.** It reads from the sender, which is stopped, and later restored. Hence
  `--save-missing`.
- **A broker made a deleted topic again**, with one replica and a week's retention, before the repair could. The repair
  refuses such a topic, and the manual says to turn that off.

## What a forced survivor cannot know

Refusals and logons reach no other group, so a survivor of order management can lack them unseen, and would give their
report numbers to other reports. A forced admission now starts a new era of terms, and each leader of it logs that first.

The first design then moved every account's numbers, and the reports stream, to a new range, as a restore does. `RepairTest`
refused it: with nothing lost at all, traders with more than 64 requests under way were sent a snapshot instead of their
answers, and were told `too_old` for live orders. Ending the sessions, and holding requests until the snapshot, did not
cure that. None of these was committed.

What stands (8bc65ce) moves only the numbers of an account whose first logon claims more reports than the survivor had, or
claims none. It misses one case: two programs hold cursors of one account, and the older cursor resumes first.
