# raft-5: an intact member gave up its vote

Found by simulator seed 47005482 (W5), and shown on real processes by a model that tested replication.

**How it showed.** A member missed a change of members. On its return it logged `the current members do not know its last leader`, and a majority with intact disks elected nobody.

**Cause.** A leader that outdated hosts elect can admit a node that has forgotten its promises, so [a node whose last leader is unknown loses its admission](roll-identity.md). A true leader is unknown too if its first entry was never committed (the seed),
or if 32 others have led since (the script).

**Fix.** The witness holds the last term in which a leader released the node from a promise, by admitting it or by replacing its entries. A node is doubted only if the proof knows no leader of its log from that term on. One that has kept every promise since it was formatted never is.

That alone leaves the second case for any node that has ever rebooted, so a roll also names its last 1,024 leaders. A fence still carries 32, so that no receiver's state changes.

**A wrong guess.** The finder proposed to remember only the admission. But a false leader can also cut the log of an intact member that lags, which then has forgotten as much.

**What is left.** A member that has once been readmitted, and then misses both a change of members and 1,024 elections, is still doubted. So is one that lags a change, if the leader that last released it never committed anything.
Both are safe: the node counts again once a leader readmits it, or among all members. Ending the first needs each admission in the roll, and so a change of the roll for each reboot.

**Cost.** A roll and a greeting grow by about 12 bytes for each election, up to 20 KB. The witness has one more field; without it the old rule holds.

**Tests.** `OldRollTest.soDoesOneThatAlsoMissedManyElections`, `soDoesOneWhoseOwnReignWasLost` and the seed, in `RandomSeedsTest`. All failed before. `recovery.pml` has the new rule.
The planted bug that removes the doubt needed a forgotten leader, and now has `norDoesItAfterMoreElectionsThanAreRemembered`.
