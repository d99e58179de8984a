# anvil-2: one slow clock of three dated entries, with no long stop

Found on real processes by a model that tested the core.

**How it showed.** One member was 15 s slow. In a quiet venue a follower restarted, and then the leader died while the slow one was paused for 3.5 s. The next deposit was dated 14 s early, and an order rested 5 s after its deadline.

**Cause.** Of two clocks, `GroupClock` takes the one nearer to the log's time. That runs on from when the node first saw the last entry, so after a restart it is behind by the entry's age.
The node had read all three clocks since, and forgot their median.

**Fix.** It keeps an offset that no missing clock could have changed, until the next entry, and chooses by that. This needs more readings than a bare majority, since one late answer fits any clock.

**Not changed.** A node that has read only two clocks since its start has nothing but the log to go by. See [cluster-3](bug-cluster-3-4-5-clocks-in-outages.md).

**Test.** `WallClockTest.aMemberThatRestartedInAQuietTimeKeepsWhatAllClocksGave` failed without the fix.
