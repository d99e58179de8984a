# K14: a late copy of a write retired a consumer that had been registered again

Suspected by a model that read the fix of [O1](bug-o1-late-copy-undoes-a-setting.md), which covered only the built-in bus, and shown on real brokers by the tests below.

**How it showed.** A retirement's write was held up, timed out, and succeeded on a new connection. The name was registered again. Then the first copy
arrived and removed it, which frees the trim. A late registration revived a retired name in the same way.

**Cause.** The tables took any write, and the last one won. Registering a known name wrote nothing, so it did not outrank an abandoned retirement either.
A call whose caller had been interrupted also went on trying until its timeout.

**Fix.** Each change is a turn (`Table.Turn`). All turns for one consumer share a producer ID, whose sequence numbers the partition takes once each.
A turn starts by using the next number, so whatever an earlier one still has on its way is dropped. Kafka answers a repeated number as a success, so each write is read back.
A call that is no longer awaited changes nothing in a turn that it takes afterwards.

A partition forgets a producer by the time on its last batch, so the tables now have `LogAppendTime`. That gives a day, and a broker closes an idle connection after ten minutes.

| Option | Why not |
| --- | --- |
| A version in each row, judged by readers | Compaction keeps the late copy and drops the winner, and releases up to 0.3.0 would believe it |
| A transaction for each change | A client that dies, or a power cut, leaves it open, and no reader then sees later names |
| Expiry, as for batches | Orders nothing that is under 5 s apart |

Kafka's request to delete a group's offsets takes no condition. Its late copy does what an expiry does: the cursor stays, and the publisher puts the offset back.
The cursor used to fall back by up to 5 s in either case, and no longer does.

The first fix made every consumer that opens need the right to write to `consumers`, which a model that tested it found. One without that right now only reads its name.
The end of `KafkaHazardTest.withoutTheRightToAlter...` shows it.

**Left open in 0.4.0.** The commands and clients of releases up to 0.3.0 take no turn. A late copy of such a retirement is, byte for byte, a new one: it has no producer ID and no timestamp.
So nobody can drop it without dropping every retirement by those releases. `KafkaCursorTest.aLateCopyOfAnEarlierReleasesRetirement...` is expected to fail.

**Cost.** Two more rows for a change, and one when a consumer opens. Processes that change one name at once may wait up to 2 s for each other.

**Tests.** `KafkaCursorTest`: the two `aLateCopyOf...` cases, `anAbandonedRetirement...` and `aRetirementsLateDeletion...`.

## Since 0.4.0

Closed, and the turns are gone: [the sender's log owns the names](kafka-consumers.md), and the old table refuses writes before its names are taken over. The old test failed on the old code once its mark was taken off.
`KafkaNamesTest.theOldTablesNames...` delivers such a late copy, and `noLateCopyOfAChange...` and `anAbandonedChange...` have the new kind.
