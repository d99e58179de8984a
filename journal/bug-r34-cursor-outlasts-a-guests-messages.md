# R34: a cursor outlasted the messages of a `publish` key's stream

**Problem.** `risk` had committed 100 messages of such a stream. The bus was rebuilt, the publisher's fence gave tail 0, and 150 new messages were confirmed.
`risk` read 101 to 150 with no error, where 0.4.0 gave it all 150. A model that tested [the new list of consumers](consumer-names.md) found it, in 2 of 2 runs.

**Cause.** The bus took every cursor back from `oms-1`. That is right where a sender refills the same messages under the same IDs, but nothing refills a guest's
stream. A restore, a forced admission and a lost tail reuse its IDs in the same way, and the last two did so under rules 4 as well.

Only the last option was built.

| Option | Verdict |
| --- | --- |
| Start at 0 if the bus lacks the stream | It misses a lost tail, and a publisher that is back before the list |
| Cut the cursor down to the tail | Appends would have to wait for `oms-1`, and a cursor there would have to fall, though lists merge by the higher |
| Copy each cursor with its checksum | Applying a list would have to read old messages from disk |
| **Copy the name, and not the cursor** | The cursor is then only in the log that has its messages, after them, so no loss of a tail can part the two |

A name that the bus has lost starts at the trim point. Under rules 4 the leader also ignores such cursors in a copy that 0.4.0 made. No entry is applied differently.

**Cost.** A bus that loses such a commit, but keeps its messages, delivers them again.

**Tests.** Seven cases in `ConsumerListTest` were seen to fail without the fix: an empty bus before and after the publisher's return, and a replaced tail, under
both rules, and a tail that had the upgrade.

It left [R35](bug-r35-late-commit-of-lost-messages.md), a late commit of the lost messages, which has since been fixed.
