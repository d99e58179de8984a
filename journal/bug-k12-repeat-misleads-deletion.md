# K12: one repeated record made Kestrel delete unread results

Suspected from reading, and shown on real brokers by a model that tested release 0.3.0.

**How it showed.** A consumer had committed ID 50 of 779, and a copy of ID 10 was written to the idle topic. 16 s later the topic had no records, and there was no alarm.

**Cause.** The deletion found its offset by a binary search, which assumes that IDs rise. It took the copy for the tail, and so ID 50 for one beyond the end.

**Fix.** It searches only the part that the publisher's watch has found sound. Beyond that it reads every record, 50,000 a sweep, and stops at the first that it must keep.
Not deleting from a broken topic at all would be simpler, but only a deletion ends the alarm.

**Open.** A model that tested this fix showed that a repeat still misleads the other searches by ID. A reader can be told of a gap that is none, `skip-consumer` then skips
messages that the topic holds, and a stock consumer's expired offset can be put back at the topic's end. No fix has been tried. Those searches would have to keep to the sound part too.
`KafkaCursorTest.aRepeatAtTheTailHidesLaterMessagesFromASearch` is expected to fail.

**Test.** `KafkaContinuityTest.anOldRecordThatIsWrittenAgainDoesNotMisleadTheDeletion`.
