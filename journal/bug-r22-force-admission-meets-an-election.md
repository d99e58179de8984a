# `force-admission` failed with "bus-1 has a leader"

Reported by a model that tested recovery, and confirmed with scripted nodes.

**Cause.** The command saw no leader of another group, and asked its members to rehearse. One that has heard of a leader since refuses that. `RecoveryChainTest` and `RecoveredReadersTest`
start the bus just before they force, so either could fail by it.

**Fix.** On that refusal the command waits for the leader, and compares the survivor with it. Those tests now also wait until the bus that they started answers.

**Test.** `SurvivorTest.aLeaderThatIsElectedMeanwhile`.
