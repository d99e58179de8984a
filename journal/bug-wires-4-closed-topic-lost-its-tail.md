# wires-4: a closed topic lost its tail, with no alarm

Found by a model that tested the connectors on a real broker. The alarm is fixed. **The refill is open.**

**How it showed.** After a restore that lost nothing, the closed topic was put back to a copy without its last trades. A consumer stopped at the gap while `status` exited with 0. `verify` blamed the sound new topic.

**Cause.** The leader watched only the current topic, and the audit named the topic of the record behind a gap.

**Fix.** Every 5 s the leader checks that each topic goes on from those before it, until the trim has passed them. The alarm and the audit name the earlier topic.

**Open.** The messages are not written again. After a restore no node has them, since it empties the senders' buffers. After a forced admission or [a blocked topic](bug-k10-missing-right-to-recover.md) the sender may have them for the trim margin.
A refill was not tried: it needs a second fenced writer, and offsets in the closed topic, which a forced sender cannot vouch for. If the restore lost data, IDs jump there anyway, and nothing shows the loss.

**Cost.** A few reads every 5 s, while a closed topic still counts.

**Test.** `KafkaLostTailTest.aClosedTopicThatLosesMessagesIsAnAlarm` got no alarm before the fix. It expects the refill to fail.
