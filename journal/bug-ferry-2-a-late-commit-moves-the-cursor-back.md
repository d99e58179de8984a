# ferry-2: on Kafka, a late commit moved a consumer's cursor back

Found on real processes by a model that tested the buses. An API was paused during a commit, or two commits were at two APIs at once. `committed_id` was confirmed as 21 and then stayed at 20, so a consumer that restarted handled a trade twice.

**Cause.** A commit read the cursor, compared, and then wrote a row and the group's offset. Kafka has no conditional write. Readers took the greater of the two, which covers one late message, and not a late process, which writes both.

**Fix.** Readers decide, not writers. Kestrel's own commits go to a row that is read as the highest value ever written to it, so their order does not matter. It is still one row and one offset for a commit.
Compaction keeps only a row's last value, so the leader copies the position to the old row every 5 s, as it does for stock consumers. Commits no longer write that one.
A stock consumer may go back on purpose. Its offset still wins, and the leader then deletes the rising row. `reset-consumer` gives a new registration, with new rows.

| Option that lost | Why |
| --- | --- |
| The ID in the row's key, which compaction cannot lose | A tombstone for each commit, kept for a day and read again every 30 s |
| Commit through the sender's log | A consumer could no longer commit with Kafka alone |

**Left.** A late commit still wins if Kafka compacts both before any leader has looked, which takes a stream with no leader for as long as a segment lasts. So does one by a Java client of 0.7.0, which writes the old row.

**Test.** `KafkaCursorTest.aCommitThatFinishesLateMovesNothingBack` holds one commit on its way. It gave 20 for 50 before.
