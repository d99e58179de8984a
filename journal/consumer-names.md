# One owner for the names of the built-in bus's consumers

**Problem.** Under rules 4 the bus owned the names, and `oms-1` kept a copy for when the bus lost its tail. The bus also confirmed changes while `oms-1` was away,
so either list could be the newer, and they were merged by a bounded history of retirements. Each repair left a narrower hole:
[R15](bug-r15-lost-tail-forgets.md), R30, R31, [R32](bug-r32-outdated-copy-in-an-upgrade.md), [R33](bug-r33-consumer-vanishes-after-a-lost-tail.md),
[N1 and N2](bug-n1-n2-a-reused-name-gets-the-old-cursor.md).

**Decision.** From rules 5, `oms-1` owns each bus group's `ConsumerList`.

1. The bus's leader makes the next version, and replaces the list in `oms-1` on condition of the version that it read.
2. It logs one `Adopt` with that list. A higher version wins whole. An equal one can only raise cursors, and a lower one does nothing.
3. A new name's start is fixed by the `Adopt`, so no trim can pass it. The answer waits until that start is copied, as a commit's does.

Cursors still move on the bus first. Both sides raise a cursor only within one registration. Those of a `publish` key's stream [are not copied](bug-r34-cursor-outlasts-a-guests-messages.md).

| What goes back | Then |
| --- | --- |
| The bus: a lost tail, a forced admission, a rebuild | It adopts the list in `oms-1`. So a rebuilt bus now gets its consumers back unasked |
| `oms-1`: a restore, a forced admission | The bus's leader finds a lower version there, at the next change or within 5 s, and writes its own |
| Both | The later of the two lists stands, and what followed it is lost with the rest |

| Option that lost | Why |
| --- | --- |
| One recall at a time (12 lines) | It passed R33's script 2 of 2 times, but leaves N1, N2 and the merge |
| The sender's log owns the names | A `publish` key's stream has no sending group |
| The bus owns them, with a version | After a lost tail it can make a second list of the same version, while the first is still on its way to `oms-1` |
| Number registrations by generation, era and count | Eras come from a clock, and a disk that is put back unnoticed changes neither. A number need only differ, so it is 63 random bits |
| Count versions from 1 | After both groups went back, an older backup could outrank the present list. So a version is at least the time in milliseconds |
| Refuse a change if *any* name has changed since it was sent | Ledgers register while `setup` does. Each entry has the version of its last change instead, and 32 retirements are listed. They serve only to refuse |
| Let registering a present name skip `oms-1` | A late retirement could then undo it. `StreamConsumer.open` sends a commit of nothing instead, so it needs no `oms-1` |
| Give numbers to the names that exist at the upgrade | Every running consumer of 0.4.0 would fail. They keep number 0 until they are retired |

**What could not be deleted.** The plan was to drop the merge altogether. But a member that is rebooted during an upgrade is in doubt under rules 4, and the
first version must not be made from a list that has lost its tail. So `Lives.missed`, about 20 lines, still compares the two until the first `Adopt`.
Simulated and warm-up venues, which have no setup, also stay without a version; `ConsumerNamesTest` simulates nodes that have one.

**Wrong first.** The first loop changed a name only once every cursor was copied, which a steady stream of commits would put off for ever. They now take turns.
The first list gave the cluster's own consumers cursor 0, and the bus listed them with none, so an upgraded bus adopted it for ever; `UpgradeTest` showed that.
And a new cluster's first name got number 0, because the bus went by an answer from just before `oms-1` started its rules, as in R31.

**Cost.** Registering and retiring fail while `oms-1` has no leader. A group of the bus has at most 4,096 consumers, so that its list fits in one call. An order's path is unchanged.

## A bug from this design

A model that tested it put 110 ms each way between a rebooted bus and `oms-1`, and the bus never took a commit again. It asks for the list every 200 ms until it has caught up, and counted
from the question, so the next was always due before it used the answer. It now counts from the answer. `aRebootedBusTakesChangesThoughOrderManagementIsFarAway` failed before that.
