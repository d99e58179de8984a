# Simulation: its design, and the bugs it found

## Checking from the wire

Clients alone cannot show that fencing works. Only committed results are published, and the previous-ID refuses
repeats, so a bus with no fence still ends with the right messages. The simulator therefore taps every link. The fence
check needs no knowledge of the receiver's log: no older term may be told of a tail beyond one that a newer term was
told. The tap also sees the orders and receipts streams, which gives the audit the true order of arrival when a trader's
reports have expired.

## Planting bugs

Switches in production code would have been quicker to run, but would ship. Instead a test substitutes text in one
source file, compiles it, and loads a second copy of the class path. The price is a cold JIT for each bug, and a test
that must be edited when one of those lines is reworded.

Failing seeds, out of those run, on the code just before 0f12d23. Each search ran on 16 threads, and stopped at 8
failures or 1,500 seeds:

| Planted bug | Seeds | Caught by |
| --- | --- | --- |
| No fence | 8 of 83 | fence check |
| Tail read before the fence | 8 of 90 | fence check |
| Fence lost in a snapshot | 21 of 26 | digests |
| No check of the previous-ID | 10 of 119 | audit |
| No check of the quorum | 8 of 166 | cut-off leader check |
| Trim on publication | 12 of 50 | trim check |
| Trim at the fastest consumer | 19 of 57 | progress, trim check |
| Range skips what is trimmed | 18 of 25 | range check |
| Snapshot before the buffers are synced | 14 of 63 | progress |
| Vote after a rollback | 10 of 123 | digests, fence check, the nodes' own invariants |
| Vote after a reboot | 8 of 151 | one content an ID, the nodes' own invariants |
| Vote for a shorter log | 11 of 36 | the nodes' own invariants, digests |
| Answer before the sync | 8 of 90 | one content an ID, fence check |
| Commit without a majority | 13 of 27 | the nodes' own invariants |
| A resend takes effect | 17 of 24 | answers |
| Price improvement not returned | 23 of 23 | balances |
| A recovering node counts towards a commit | 9 of 790 | one content an ID, the nodes' own invariants |
| Query without a quorum | 1 of 1,500 | fresh queries |

Independent random faults almost never line up a cut-off leader, a successor and a node that forgets that successor, all
within 300 ms: "a recovering node counts towards a commit" failed 1 seed in 1,500. Adding that sequence as one compound
fault, together with more frequent faults, raised it to 9 in 790. The last two rows are still too rare for CI, so
scenarios catch them there.

## Bugs found

None lost or changed a message. Each stopped a process, stopped progress or stretched a time limit.

| Bug | Seen as | Fix | Test |
| --- | --- | --- | --- |
| The winner of an all-member election did not count its voters until their first acknowledgement, and stepped down at once, in every term | most of 302 stalls in the first 725 seeds | baf2a63 | `RecoveryTest.allMembersTogetherResume…` |
| A heartbeat during a snapshot's installation measured the log from an index beyond its end | 89 crashes in those 725 | 2672fbe | `RecoveryTest.anEmptyDiskIsRefilled…` |
| A node that led again confirmed a gateway's batches from its earlier term, and their resends too | 1 gateway crash in those 725 | 34453a4 | `FailoverTest.batchesThatReach…` |
| A restarted leader forgot trims made after its snapshot and took those segments for lost. Followers that fetched the snapshot waited for them, and the trims could not commit without those followers | 9 stalls in 2,000 | ac7df83 | `StreamTest.aTrimAfterTheSnapshot…` |
| A newly added member counted as just heard from, which prolonged a cut-off leader's lead | 1 in 5,000 | 2f55c13 | `FailoverTest.addingAMember…` |
| A follower's own link carries only digests, so one that died in silence was never redialled, and a new leader was never confirmed | 1 stall in 5,000 | d0b9942 | `FailoverTest.aNewLeaderGets…` |
| Cutting the log dropped unwritten entries that a later segment's header named, so after a mere crash a node reported damage. With two real losses beside it, a group of five waited for the operator | 1 stall in about 33,000; any false report of loss now fails a seed | 0fcd5b4 | `StoreTest.aCutThrough…` |
| A follower that had fetched a snapshot asked only the members in its own old log for the output, and they had all left | 1 stall in the long run | 91ec6cb | `FailoverTest.aNodeThatKnowsOnly…` |

For the forgotten trim, keeping segments until a snapshot covers their trim would have tied disk use to the snapshot
interval. An empty file named for the trim point costs one folder sync, and only when a snapshot's segments go.

Wrong guesses: the installation crash was first blamed on the commit index. Four kinds of failure were the checker's own:
it merged the fences of a stream that has two receivers, allowed a leader no tick in which to notice its timeout, took
a stream that nobody had begun to read for drained, and (2 seeds in 20,000) counted the members while a removal was still
on its way.

Seed 7302968 was a fifth. A leader seemed to publish 314 ms after it last heard a follower, where 305 are allowed. It had
read that answer partway through a turn of 45 ms on a slow processor, but the world sees all of a turn at its start. The
check excuses a process that has just been slow, and counted from the end of the fault, 37 ms before the end of that turn.
It now counts from the turn's end. The leader was right, and stepped down in the turn that was blamed. The first guess,
that a stall had excused it from hearing a majority, was wrong: that excuse had long run out. Stamping each frame with the
process's own clock was the other option, but the replica reads that clock a few slow steps later still.

## The long run

The run of 100,000 seeds was restarted on newer code after its first failure, so it spans two commits. Neither has the last fix above.

| Seeds | Commit | Failed |
| --- | --- | --- |
| 40,000 from seed 1 | 31b9d31 | 32,910: the false report of damage |
| 40,001 to 100,000 | 0fcd5b4 | 58,589: the follower that knew only former members |

No seed broke a safety check. The second part simulated 244,648 s in 1,332 s, on 20 threads of a busy machine.
With both fixes, at 91ec6cb, seeds 1 to 2,100 pass.
