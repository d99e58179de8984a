# agree-1: a new snapshot waits for the follower that needs it

**Open.** Found on real processes, twice, by a model that tested [agreed output](agreed-output.md). Nothing is lost, but a running majority does not serve.

**How it shows.** It takes three faults in a group of three. One follower is away for longer than the log is kept. The other dies after a commit and before its digest (2 of 9 tries under load).
The leader's snapshot file has a bad byte. When the first follower returns, the leader is elected but stays at `a majority to confirm its state`, and the follower logs `the fetched copy is bad` ten times a second.
The group served once the byte was put back. In the simulator it also does once the third member returns.

**Cause.** `Installer.replaceIfValid` heals a bad snapshot by taking another. `MachineAdapter.makeDurable` keeps that from becoming valid until a majority has computed its state. That needs the follower, which needs the snapshot.
By reading, 0.5.0 has no such wait, and restarting the leader makes things worse: it would set its snapshot aside, and lose the only running copy of the state.

**Test.** `UnconfirmedSnapshotTest.soDoesOneThatMustBeReplaced` is expected to fail. `aSoundSnapshotLetsTheGroupResume` is its control,
and `aCopyOfADivergedStateDoesNotConfirmIt` is what a fix must keep.

## What was tried

All three ran in the simulator, and were reverted.

| Commit | Outcome |
| --- | --- |
| "Try offering a snapshot before its state is agreed", close to the finder's proposal | Still no leader serves. The follower loads the snapshot, and then waits for the output that goes with it, which the leader has not released |
| "Try handing over a snapshot's unreleased output too" | Too wide, since every snapshot then releases output. Plain trading broke the check `RESULTS_BEFORE_TRADES` |
| "Try trusting a leader whose snapshot is bad" | The group resumes. But a diverged leader serves too, confirmed by a copy of its own state, which brings back [S15](bug-s15-diverged-leader-beside-a-replay.md) |

To check the last commands, the follower must compute them from a state that precedes them. Its own is older than any running member's log, the leader's file is bad, and the leader's memory is already past them.
So the two running members hold no second computation, and a wait is better than a wrong answer.

**Left to try.** Keep the previous snapshot and its log, at twice the disk. Or reread the valid snapshot in the background, which narrows the window and does not close it.
Also missing are an alarm that says not to restart the leader, and a tested way out if the third member never returns.

## The finder's other leads

None was tried.

- `kestrel snapshot NODE` on a member without a majority should hang, for the same reason.
- A promotion under load, and `sync` from a lone restarted member, both see only released output.
- [D30](bug-d30-guests-ids-used-twice.md) was open, yet `docs/trading/consumers.md` and `ConsumerList.End` may say that a guest's confirmation waits.
- It did not run the cases of raft-4, raft-5, stress-1, S12, M18, D30 or D22 with a revoked key, nor a long replay, nor its random faults on groups of three or its mix of operator's commands.
