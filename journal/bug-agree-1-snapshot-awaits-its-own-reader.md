# agree-1: a new snapshot waits for the follower that needs it

**Open.** Found on real processes, twice, by a model that tested [agreed output](agreed-output.md). Nothing is lost, but a running majority does not serve.

**How it shows.** It takes three faults in a group of three. One follower is away for longer than the log is kept. The other dies after a commit and before its digest (2 of 9 tries under load).
The leader's snapshot file has a bad byte. When the first follower returns, the leader is elected but stays at `a majority to confirm its state`, and the follower logs `the fetched copy is bad` ten times a second.
The group served once the byte was put back. In the simulator it also does once the third member returns.

**Cause.** `Installer.replaceIfValid` heals a bad snapshot by taking another. `MachineAdapter.makeDurable` keeps that from becoming valid until a majority has computed its state. That needs the follower, which needs the snapshot.
By reading, 0.5.0 has no such wait, and restarting the leader makes things worse: it would set its snapshot aside, and lose the only running copy of the state.

**Test.** `UnconfirmedSnapshotTest.soDoesOneThatMustBeReplaced` is expected to fail. `aSoundSnapshotLetsTheGroupResume` is its control.

## The finder's other leads

None was tried.

- `kestrel snapshot NODE` on a member without a majority should hang, for the same reason.
- A promotion under load, and `sync` from a lone restarted member, both see only released output.
- [D30](bug-d30-guests-ids-used-twice.md) was open, yet `docs/trading/consumers.md` and `ConsumerList.End` may say that a guest's confirmation waits.
- It did not run the cases of raft-4, raft-5, stress-1, S12, M18, D30 or D22 with a revoked key, nor a long replay, nor its random faults on groups of three or its mix of operator's commands.
