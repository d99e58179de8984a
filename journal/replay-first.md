# Replay before standing

## The problem

Every process was killed at peak load and started again. Order management's leader published 12.8 s after its election,
against a promise of 5. A restarted node knew of no commit, so it applied nothing until it had a leader, and the leader
then replayed 22 s of log. [The earlier cure](leadership.md#replay-by-time), a snapshot for each second of applying, did not
hold for large states and cost the main job about 3 ms at the median.

## How a node knows what was committed

| Option | Why, or why not |
| --- | --- |
| Apply the whole log, and undo what is cut | Readers and repairing peers could see uncommitted output. Not built |
| The commit index in the witness | A power cut clears it. Not built |
| The last confirmed digest, which check entries already carry | Built first. It needs no new field and works on the logs of 0.2.0. But it stands still while no second member keeps up, which is just when a restart is likely |
| **That, and the leader's commit index in each check entry** | At most 100 ms of load is left for after the election. 0.2.0 ignores the field |

## Who stands

The plain rule, that a replaying node never stands, brings back the fault of waiting for a follower. If that follower
has two more entries than the ready survivor, it refuses its vote, and nobody leads until its replay ends. So a replaying
node that refuses a rival which lacks little stands in for it, and the existing handover does the rest. A rival with an
empty disk has nothing to replay either, which is why "lacks little" is part of the test.

The threshold was first 250 ms of backlog. In the simulator with slow processors that gave 1.1 s from election to output,
and half an election timeout gave 0.3 s.

## Forced admissions

A forced admission can give up entries that a returning node has by then replayed. Before, a live follower in that
position stopped, and its restart cut the log. Now every start would stop. The node instead goes back to its own snapshot
when it first hears a leader of a later era than its last entry's.

Going back only on a contradiction looked cheaper, and is wrong: a node that is offered a snapshot never meets one, and
would keep the lost output in its buffers. A node with no leader takes no snapshot by itself, so that what it has replayed
can still be taken back. A snapshot that already holds lost entries is found by its digest, as before.

## A leader with nothing to replay

With rare snapshots, a leader that starts from a snapshot of an idle group has had no comparison of its state, and waited 7 s
in the simulator for a follower's replay. We first had leaders write one more check after the last confirmation. That failed, because a
restart drops the log before the snapshot. The snapshot's head now has the last confirmed digest, which counts if the
state's own is the same.

## At full size

On separate 4-core machines at 300,000/s over 40 connections, 45 s into a `burst` tape, one run each, with the record checked:

| Fault | From the start to output | From the last election |
| --- | --- | --- |
| Every process killed | 7.9 s | 0.12 s |
| Power cut on all replicas | 6.5 s | 0.10 s |

Rare snapshots by themselves could not be told from the noise in three alternating runs: medians of 17.6, 9.7 and 18.3 ms
against 14.2, 12.5 and 10.1, with 61, 5 and 46 s withheld against 21, 13 and 4. [Switched within a run](order-path.md#why-snapshots-cost-so-much), snapshots cost 2 to 3 ms while they last.
