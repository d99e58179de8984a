# pause-1: an entry that waited out a pause let a slow clock win

Found by a model that read `GroupClock` after the fix of [anvil-2](bug-anvil-2-slow-clock-won-after-a-restart.md), and shown in the simulator. Nobody has tried it on real processes.

**How it showed.** One member of three was 5 s slow. Another was paused with an entry in its socket, and 40 ms later the rest were paused too. After 4 s it woke and won an election with the slow one's vote, while the old leader stayed away.
The next transfer was dated 5 s early. Without the waiting entry its date was right.

**Cause.** A member drops the offset that it was sure of at any new entry, and takes the entry for fresh. The log's time is then behind by the pause, so of two clocks the slow one is nearer.

It did not show when the leader ran on for 4 s: the paused member then lacked the entries, and lost the election.

**Tried.** Keep the sure offset if, by that offset, the entry is over a second old and not older than the last moment of being sure. In a local build the transfer's date was then right. We ran nothing else on it.
It was not landed, since it changes how every group keeps time, and no time was left for the random seeds and a tester.

**Test.** `WallClockTest.andIfAnEntryWaitedForIt` was expected to fail. The test before it is the control.

**Fix, in 0.7.0.** [The date runs on monotonic clocks](time-without-jumps.md). The paused member keeps its offset, since an entry's arrival no longer counts, and two clocks that differ do not move it. The test now passes.
