# S15: a replica that has just diverged can lead beside one that replays

**Fixed: see the last section. The sections before it describe 0.5.0.** Listed by a model that read [the page on leadership](leadership.md#serving-beside-a-follower-that-replays).

**How it shows.** In the simulator, one member replays and the leader dies. The third has applied a command since its last check, and its state is then changed from
outside, as bad memory or a bug would. It is elected and serves, until the replay ends and contradicts it.

**What is fixed.** Replicas compared only at check entries, 100 ms apart, so a follower could carry a difference into an election although its leader had applied the same
commands. They now [compare in every exchange](exchanged-digests.md), and one that has seen a difference serves nobody until a majority has decided.

**Proof that the rest stays.** Take two runs. In both, the leader dies at time T, member B has applied the whole log, and member C needs 10 s to replay it. In the first, B is sound. In the second, a fault
strikes B after its last exchange, and leaves it in a state that is wrong but consistent with its own checksums, as any wrongly computed write does. Until C has applied a command from
after the fault, B receives the same messages in both runs, and it holds no second computation of that state. Making one is a replay, which takes B as long as C. So any rule makes B publish at the same time in both.
Promise 3 demands that it does so within 5 s of its election in the first run, and then it does in the second. The same holds for a sitting leader during one round trip, unless every order waits for a
follower to apply it.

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

**Test.** `ReplayTest.aReplicaThatDivergedAfterItsLastCheckDoesNotLeadBesideOneThatReplays` stages the second run, and was expected to fail.

## The fix

The proof assumes that B is elected at once. Promise 3 counts from the election, so the election can wait for the replay instead.
[Nothing now leaves a replica until a majority has computed it](agreed-output.md), which has the design and its costs.

**Tests.** The test above passes unmarked. It no longer awaits the election first, since there is none during the replay, and it now goes on until the replica has been outvoted.
`DivergenceTest.aLeaderThatDivergesPublishesNothingWrong` and `aQueryThatReadsBeyondWhatIsAgreedWaits`, `ReplayTest.nothingLeavesALeaderThatDivergesBesideAReplay` and `ReleasedOutputTest` are new.
Planted bugs take out each part of the fix.
