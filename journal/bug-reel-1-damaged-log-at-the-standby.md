# reel-1: a promotion cut a damaged log in silence

**The silence is fixed. The loss is not.** Suspected by a model that read the code, and shown on real processes by another.
One bit of a stopped keeper's log was flipped, in a confirmed withdrawal, and the site was promoted. The money was back, and the report spoke of no damage. This breaks SITE-3 and SITE-9.

**Cause.** A promotion warns of damage that it meets while it reads the logs. But `Reel.resume` had already cut the newest file at its first bad record, as it must after a power cut. That file is often the only one.

**Fix.** The reel notes that it has cut something, and the promotion gives the same warning. It cannot tell damage from a write that a power cut has torn, so it says either.

**Left.** The keeper has one copy of each log, and the other site is lost, so no fix can bring the entries back. Its ledger may have their rows, which statements then follow with a `restore` line.
Only the first process that opens the log sees the damage. So there is no warning if the keeper has restarted since, or if the promotion is run again.

**Test.** `KeeperFaultsTest.aPromotionSaysThatTheNewestFileOfALogIsDamaged` failed without the warning. It ends with the balance, as an expected failure.
