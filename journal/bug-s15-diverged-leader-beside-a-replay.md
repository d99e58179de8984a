# S15: a replica that has just diverged can lead beside one that replays

**Open.** Described in [the page on leadership](leadership.md#serving-beside-a-follower-that-replays), and listed by a model that read it.

**How it shows.** In the simulator, one member replays and the leader dies. The third has applied a command since its last check, and its state is then changed from
outside, as bad memory or a bug would. It is elected and serves, until the replay ends and contradicts it.

**Why no fix keeps promise 3.** A wrong state can be told from a right one only by a second replica that has applied the same entries. Here there is none until the
replay ends, which can take 10 s, and output must resume within 5 s of the election. A sitting leader is in the same position between two checks.

**What was tried.** Waiting was built and run in the simulator, by letting only a majority's digest endorse a new leader. The test below then passes, but:

| With waiting | Outcome |
| --- | --- |
| A healthy member is elected beside one that replays after a crash | It serves 3.8 s after its election |
| The same after a reboot, with a slower replay | 25.7 s, against a promise of 5 |
| Four cases of `ReplayTest` with no divergence, two of them power cuts | Fail |
| A sitting leader diverges while its only live peer replays | It still leads for 3.5 s, until the replay contradicts it |

So waiting breaks promise 3 on ordinary faults, and leaves the wrong answer to any leader that is already there. It was taken out. Only a majority's digest before
every publication would close both, and that too waits for the replay.

| Not built | Why not |
| --- | --- |
| Wait up to 4 s | It costs those failovers seconds, and a longer replay leaves the same window |
| A digest before and after every turn | It sees a change between turns, as this test makes. It misses a command that was applied wrongly, and a flipped bit, since the digest is of writes |
| Followers apply only as far as a check that their leader has confirmed | The test would pass, but the same node applies the same entries after its election, as unchecked as before |

One way in was closed: a node that is not yet a member [no longer confirms a state](bug-m15-invited-node-outvotes.md).

**Test.** `ReplayTest.aReplicaThatDivergedAfterItsLastCheckDoesNotLeadBesideOneThatReplays` is expected to fail.
