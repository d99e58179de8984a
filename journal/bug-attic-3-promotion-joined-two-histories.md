# attic-3: a promotion joined the lost history's changes to the survivor's trades

Found by a model that tested the fix of [vault-5](bug-vault-5-promotable-but-not.md). A forced admission gave up a withdrawal that only the standby had. After a promotion, a finished day closed below zero.

**Cause.** That fix had the keeper pass over a stream whose checksum differs, and post the others from the new copy. The wrong guess was that this is no worse than streams that end at different moments.

**Fix.** While any stream's rows are beyond the copy or differ from it, the keeper posts nothing from that copy. The ledger then stays that of the old copy, which a promotion uses.

**Cost.** After a restart, the keeper posts only once its replay has reached the ledger in every stream.

**Test.** `ForcedWithAStandbyTest.aLedgerWithChanges*`.
It was seen to fail if the keeper posts from any copy.
