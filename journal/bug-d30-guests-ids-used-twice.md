# D30: a lost tail gave a `publish` key's IDs to new messages

Listed by a model that compared the manual with promise 2. On real processes: ten messages were confirmed, the bus went back to four, and IDs 5 to 10 were confirmed again with other content.

**Cause.** The venue's streams have senders that remember their IDs. A guest's IDs were known only to the bus.

**Fix (rules 6).** The list that `oms-1` keeps for the bus also has each guest's stream, its owner and its end. The leader copies the ends there and then logs that it has. Only that releases messages to readers and confirms them to the publisher.
A new leader takes nothing from a guest until it has compared the lists. A stream that is behind its end refuses its publisher and raises an alarm, until `repair-bus` skips the lost IDs.
A skip drops all before it, so it is refused while a consumer has yet to commit what is held.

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

**Tests.** In `GuestConsumerTest`, `noIdOfALostTail...` and `nobodyLearnsOfAnId...` failed without the fix. R35's test now takes `oms-1` back as well, since the bus alone no longer reuses an ID.

## When both go back

The model that wrote that fix listed what it left. On real processes, a stream that was younger than the backup started again at ID 1 after `restore --bus-lost`. And after a forced admission of `oms-1`, beside a bus that had lost its tail, ID 5 was confirmed twice.

**Cause.** A recovery takes the list back, and the bus still took it for complete.

**Fix.** `oms-1` tells the bus where its own counters went on at its last recovery. A leader of the bus that meets a new such number is in one of two states.
If it has compared its list since its disk was last in doubt, it knows the ends, and only notes the number. Otherwise the list gets a floor: all guests' streams count as used through that number, or 2^36 beyond the highest known end if that is more.
Known streams then wait for `repair-bus`, as after any loss. Later ones begin at the floor, and so do their consumers. `repair-bus` no longer chooses an ID itself.

| Option, on paper | Why not |
| --- | --- |
| Leap at every recovery of `oms-1` | A sound bus would get a gap, and stop its publishers, for nothing |
| Leap only after a restore that loses data | The proof that nothing is lost does not cover this list |
| Start only new streams in the new generation | Known streams whose end is outdated would still reuse IDs |

**Cost.** A restore that loses nothing makes the streams leap if the bus has rebooted and not heard from `oms-1` since. After a leap, new streams do not start at ID 1.

**What is left.** The lost messages stay lost. If a majority of `oms-1` silently loses what it had synced, and the bus loses the same, every disk is as after a plain power cut, so nothing can tell. The guarantees exclude that fault for every stream.
The checksums of [R35](bug-r35-late-commit-of-lost-messages.md) then stop the consumers.

**Tests.** `GuestConsumerTest.noIdIsUsedAgainWhen...` and `aStreamGoesOnWhile...`, which both failed without the fix.
