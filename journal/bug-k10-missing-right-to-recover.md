# K10: with the documented rights, a lost transactional ID stopped output for ten minutes or for good

Found by a model that tested release 0.3.0 on real brokers. Output no longer stops. **Open for stock consumers**, if a transaction hangs under the lost ID.

**How it showed.** A power cut took Kafka's transaction log, which it does not sync. The old producer could then be shut out only with `Alter` on the cluster, which the manual called optional.

**Cause.** The coordinator writes no marker for a producer that it has forgotten, and writing one directly takes that right. Without it the fence waited until the old connection must have closed.

**Fix.** A writer goes on only while the log ends with its own records, and [its batches expire](bug-k4-delayed-batch-lands.md). So 10 s after another fence has moved the end, it can add nothing.
The fence reads that from the log (`LostProducers`): behind the lost producer's last batch lies either a marker of ours that is so old, or a message of a leader that has waited already.
So later leaders do not wait again. `up` and `status` name a missing right.

The first fix had `up` refuse without the right, which would also cover the hanging transaction below. It was withdrawn, because it costs more than that case:

- It helps no running cluster, since a rolling upgrade and a withdrawn right never meet `up`.
- A cluster with the rights that 0.3.0 asked for could not be started again after any outage. That is a certain stop, to avoid one that needs a power cut within milliseconds of a fence under a new ID.
  The cure for both is the same grant, and neither loses data.
- `Alter` on the cluster lets its holder change ACLs, so every node's credentials would control all of a shared Kafka. Its owner may rightly prefer to grant it only while `status` asks for it.

It was tried again ("Refuse to set up on Kafka without the right to Alter") and reverted again: the manual promises that the lesser rights suffice, and the case stayed open for running clusters.

**What it assumes.** The broker's clock, as expiry does. And a writer of this release: one of 0.3.0 stamps a batch when it sends it, so a pause just before that escapes the wait.
During an upgrade it could then add a repeat, which is an alarm, if its broker stayed up while the coordinator lost the ID. `models/batches.pml` has only the direct marker.

**A transaction that hangs.** If the power fails between a fence's anchor and its marker, and also takes the whole transactional ID, the anchor's transaction hangs and readers see nothing behind it.
A real cut takes the ID only while it is too new to have been written back. No request that needs fewer rights ends it:

| Tried on paper | Why not |
| --- | --- |
| A batch under the lost producer ID, with a higher epoch | `ProducerAppendInfo` refuses one outside the open transaction, and one inside it ends nothing |
| Have the coordinator take the producer ID back | It issues only new ones |
| Wait for the producer to expire | A partition keeps one whose transaction is open |
| Delete the topic | It may hold what a consumer has not read and the nodes have trimmed |
| Fence without an anchor | Every batch's safety after a cut log would then rest on the clock alone |

So the leader leaves the topic, as a restored one does. It takes the last message before the transaction for the tail, writes the closing record, and goes on in a sequel.
A transaction counts as hanging if no coordinator lists it and it is still open afterwards. Every leader finds the same tail, and so the same name.
A sequel with no message has no later name in its life, so its own sequel is named one ID too high. Messages that the transaction hid are written again, and are repeats if it is ever ended.

**Open.** A stock consumer cannot see the closing record, and waits at the old topic's end, as it did before. Deleting the transaction's records should only move the stable offset to the log's start, and was not tried.
An alarm names the new topic. Once the right is granted, the leader ends the transaction and the consumer is sent on.

**Cost.** One more topic, to which stock consumers must move. One more request every 5 s for each closed topic.

**Tests.** In `KafkaRightsTest`: the two that begin `withoutTheRightToAlter`, `itLeavesOneThatHasNoMessageYetToo`, and `aStreamLeavesATopic...`, which also expects the open case to fail. The last two got no output before the fix.
