# agree-1: a new snapshot waits for the follower that needs it

**Fixed, unless the file is past mending: see "The fix".** Found on real processes, twice, by a model that tested [agreed output](agreed-output.md). Nothing is lost, but a running majority does not serve.

**How it shows.** It takes three faults in a group of three. One follower is away for longer than the log is kept. The other dies after a commit and before its digest (2 of 9 tries under load).
The leader's snapshot file has a bad byte. When the first follower returns, the leader is elected but stays at `a majority to confirm its state`, and the follower logs `the fetched copy is bad` ten times a second.
The group served once the byte was put back. In the simulator it also does once the third member returns.

**Cause.** `Installer.replaceIfValid` heals a bad snapshot by taking another. `MachineAdapter.makeDurable` keeps that from becoming valid until a majority has computed its state. That needs the follower, which needs the snapshot.
By reading, 0.5.0 has no such wait, and restarting the leader makes things worse: it would set its snapshot aside, and lose the only running copy of the state.

## What was tried

All three ran in the simulator, and were reverted.

| Commit | Outcome |
| --- | --- |
| "Try offering a snapshot before its state is agreed", close to the finder's proposal | Still no leader serves. The follower loads the snapshot, and then waits for the output that goes with it, which the leader has not released |
| "Try handing over a snapshot's unreleased output too" | Too wide, since every snapshot then releases output. Plain trading broke the check `RESULTS_BEFORE_TRADES` |
| "Try trusting a leader whose snapshot is bad" | The group resumes. But a diverged leader serves too, confirmed by a copy of its own state, which brings back [S15](bug-s15-diverged-leader-beside-a-replay.md) |

To check the last commands, the follower must compute them from a state that precedes them. Its own is older than any running member's log, the leader's file is bad, and the leader's memory is already past them.
So the two running members hold no second computation, and a wait is better than a wrong answer.

## The fix

The earlier state is still there but for a few bytes. A process sees every byte of its valid snapshot, as it writes, fetches or loads it. `Parity` keeps a checksum of each 16 KiB, and XORs those cells into 64 columns.
A piece for a peer is read through it, so one bad or unreadable cell of each column is worked out from the others. The follower then computes the last commands by itself, and the leader replaces the file.

| Not built | Why not |
| --- | --- |
| Keep the previous snapshot and its log | A third copy of the state on the disk while a snapshot is written, and twice the log in memory. A node that has just fetched its first snapshot has no previous one. It would survive the loss of one whole file, which parity does not |
| Reread the snapshot in the background | It narrows the window, and does not close it |
| Keep the parity on the disk | A restarted node with a bad snapshot is rebuilt from its peers, as promise 6 says |

**Cost.** 1 MiB of heap for the valid snapshot and as much for one being written, 4 bytes for each 16 KiB, and one more pass over the bytes. No format changes.

**Proof that a limit stays.** Let the leader's disk lose every copy of an earlier state, however many are kept. Take two runs, in which its last commands were applied rightly and wrongly. The follower cannot compute them, so both nodes
act alike in both runs, and serving in the first publishes a wrong result in the second. That majority has no two intact disks, so no promise covers it. The group waits for the third member, and the node's `NOTE` now says not to restart it.

**Tests.** `UnconfirmedSnapshotTest.soDoesOneWithAFlippedBit` was the expected failure. `aSnapshotThatIsPastMendingWaitsForTheThirdMemberAndSaysSo` and `ParityTest` are new, and `aCopyOfADivergedStateDoesNotConfirmIt` now runs with both kinds of damage.

## The finder's other leads

- `kestrel snapshot NODE` was expected to hang on a member without a majority, for the same reason. On real processes, a lone restarted member with unagreed entries refused at once, saying that it hears no leader.
- A promotion under load, and `sync` from a lone restarted member, both see only released output. `sync` refuses a range that it lacks. The promotion was not tried.
- [D30](bug-d30-guests-ids-used-twice.md) was open, yet `docs/trading/consumers.md` and `ConsumerList.End` may say that a guest's confirmation waits.
- It did not run the cases of raft-4, raft-5, stress-1, S12, M18, D30 or D22 with a revoked key, nor a long replay, nor its random faults on groups of three or its mix of operator's commands.
