# yonder-1 and JN-6: a promotion's files silently lacked messages that a consumer had not read

**Fixed.** JN-6 was read by a model that checked histories. A model that tested the standby site showed it, and found yonder-1, which needs no damage.
`trades-1.csv` and `results-1.csv` had IDs 21 to 25 of 25, although the consumer had read nothing. `promote` exited with 0.

**Cause.** A new copy had each stream only from its snapshot on, and damage to both copies of a stream's file dropped what came before. The export started wherever the files did.

**Fix.**

- A new copy first fetches results, trades and changes from their trim points (`UnreadFetch`). What it fetches must lead to the snapshot's checksum.
- A keeper that starts again reads its streams once it has caught up, and fetches a new copy if one has a gap. That also fills the copies of 0.7.0.
- `promote` refuses while a stream lacks anything after its trim point. `--accept-lost-log STREAM:ID` gives that range up, and the report names it. Damage in an older file used to throw, with no way past it.
- A keeper that starts again also confirms nothing until it has seen that its copy is still a cut. It used to trust the mark of its earlier run.

A second set of files for the earlier messages, filled in the background, would have kept a new copy from waiting for them. It lost to reusing the fetch of a new copy, which needs no state of its own.

**Cost.** A new copy, and so a withdrawal, waits for a consumer's backlog to be fetched, which is at most the stream's budget. A keeper's start reads its streams once more. Neither was timed.

**Left.** A range that is damaged at every member of the serving group is passed over, with all before it, so that withdrawals go on. A promotion names it. A running keeper does not look for damage in its streams.

**Test.** `PromotedRecordTest.aNewCopyFetchesWhatAConsumerHasYetToReadAndItsLossMustBeAccepted`.
