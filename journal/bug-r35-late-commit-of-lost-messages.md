# R35: a late commit covered new messages with the same IDs

**Problem.** Nothing refills a `publish` key's stream, so a bus that loses its tail gives the lost IDs to new messages. A consumer that had read the lost ones, and
committed them after as many new ones had come, moved its cursor over messages that it never saw. [R34](bug-r34-cursor-outlasts-a-guests-messages.md) left this open.

**Cause.** A commit named an ID and no content. So did `open`: a consumer that had been given no message yet knew no checksum, and after a loss it read on from its old ID
with no error. That second hole was found by reading, and a commit with the right checksum would have covered it up.

Only the last option was built.

| Option | Verdict |
| --- | --- |
| An epoch of the stream | A bus whose disks all went back does not know it, so nothing would raise the epoch. One that rose at each election would refuse sound commits |
| Keep checksums in the bus's state | A consumer may be any distance behind, so the table has no bound |
| Send the checksum at the committed ID | The client would keep four bytes for each message that it has not committed |
| **Send the last position read, and have the leader compare it with its buffer** | The checksum is a running one, so it proves all before it |

`GuestCommits` confirms the lead, looks the position up, from disk if need be, and only then proposes the commit. What is committed cannot change during one lead, and
a change of lead drops the look-up. A position that is trimmed passes, since every cursor is beyond it. The answer to an `open` has the checksum at the cursor.
No entry is applied differently, so the check also works under rules 4, once the leader is new.

**Old clients.** A commit with no checksum cannot be told from a late one, so on these streams it is refused once the bus has rules 5. The cluster's own streams never reuse an ID,
and are not checked. Kafka has no guests' streams.

**Cost.** Such a commit waits for one more round among the bus's members, and perhaps for one page from disk. It was not timed. A consumer that has read lost messages cannot
commit even those before them, which then come again.

**Tests.** The test that was expected to fail drove the state machine alone, which has no old checksums. `GuestConsumerTest` replaces it, on a real cluster whose bus goes back unnoticed.
