# No offset gets a later ID

**Problem.** A stock consumer commits an offset, and Kafka gives a lost offset out again. Release 0.4.0 made up for logged fences, and judged the rest by leader epochs.
That left [K1](bug-k1-offset-means-another-id.md) and [K15](bug-k15-late-deletion-hits-new-topic.md), and caused [X3](bug-x3-stale-leader-epoch.md).

**Design.** One rule replaces the judging: under one topic name, no offset ever has a later ID than it had. So a commit stands for the message before its offset, and `Sighting` is gone.

| What broke the rule | Now |
| --- | --- |
| A repair skipped IDs | It creates a topic that is named for its first ID, and the leader fills that |
| A fence was read and lost before any leader logged it | Its two offsets are logged first |
| An emptied topic started again from a later trim point, or a tail was lost across a restore's jump | The lost offsets are used up, as those of fences are. Over a million, the leader asks for a repair |

| Option | Outcome |
| --- | --- |
| Log a fence's offsets before asking for its epoch | `offsets.pml` breaks it (`RESERVE_FIRST`): a paused leader spends them after its successor has made up for them |
| Log them between getting the epoch and writing | Chosen. The successor's epoch is then later. It holds in 933,721 states |
| Use up 2,000 offsets after every change of broker | Not exact, and every loss would cost 2,000 repeats. Not built |
| Record the current topic in the sender's log | Readers would need it from the names' copy, and `up` creates topics before any log can be asked. Kafka's own list of topics tells all of them. If that goes back, the older topic is behind the trim point, and publishing stops as before |

The first model let one term run two sessions at once, and both used up the same offsets. A leader's sessions share one thread.

**Cost.** One more commit in each fence, beside Kafka's six replicated writes; it was not measured. A fence that fails after that commit costs its successor one more round.
Each process lists the topics once a second. After a repair, stock consumers must be given the new name, and Kestrel's readers no longer get what the old topic has from before the gap.

**What it assumes.** Nobody else writes to the topic. The coordinator refuses an outdated epoch; the model does not take it back. A restore or forced admission forgets the bookmarks,
so it moves the stream to a new topic ([K23](bug-k21-k22-k23-two-losses-at-once.md)).

**Tests.** `KafkaLostTailTest`, `BookmarksTest`, `RepairTest.aLostTopicIsRepaired...`.
