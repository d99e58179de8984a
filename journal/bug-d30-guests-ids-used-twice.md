# D30: a lost tail gave a `publish` key's IDs to new messages

Listed by a model that compared the manual with promise 2. On real processes: ten messages were confirmed, the bus went back to four, and IDs 5 to 10 were confirmed again with other content.

**Cause.** The venue's streams have senders that remember their IDs. A guest's IDs were known only to the bus.

**Fix (rules 6).** The list that `oms-1` keeps for the bus also has each guest's stream, its owner and its end. The leader copies the ends there and then logs that it has. Only that releases messages to readers and confirms them to the publisher.
A new leader takes nothing from a guest until it has compared the lists. A stream that is behind its end refuses its publisher and raises an alarm, until `repair-bus` skips the lost IDs.
After a restore the list may be old, so the skip also leaves the earlier generations' IDs. A skip drops all before it, so it is refused while a consumer has yet to commit what is held.

The test also needed `skip-consumer` on such a stream, which sent no checksum and so could not succeed. It now sends the trim point's.

| Option, on paper | Why not |
| --- | --- |
| Reserve IDs in `oms-1` ahead of the append | A crash between the two looks like a loss, and a loss back to that point looks like none |
| Close every guest's stream whenever the disks are in doubt | A plain power cut would leave a gap |
| Hold only the confirmation | A reader could still see two contents under one ID |
| Release after `trim_margin_ms` without `oms-1`, as commits do | A rebuilt bus loses more than the margin |
| Skip unaided | It would destroy unread messages that have no other copy |
| Keep the messages in `oms-1` too | A guest could fill the log that orders go through |

**Cost.** A guest's message waits for a commit in `oms-1`, a second one on the bus, and up to two polls of 10 ms. That was not timed. The streams stop while `oms-1` has no leader. A publisher that kept its own copy can no longer refill a loss.

**What is left.** The lost messages stay lost. IDs are reused if `oms-1` and the bus both go back within a generation, or if a restore predates the stream and the bus is lost too. The checksums of [R35](bug-r35-late-commit-of-lost-messages.md) then stop the consumers.

**Tests.** In `GuestConsumerTest`, `noIdOfALostTail...` and `nobodyLearnsOfAnId...` failed without the fix. R35's test now takes `oms-1` back as well, since the bus alone no longer reuses an ID. The skip to a new generation has no test.
