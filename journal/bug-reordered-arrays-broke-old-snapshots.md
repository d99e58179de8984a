# Reordered parts kept old snapshots from opening

Found before any release, by a model that ran `UpgradeTest`. Order management stopped on the data of 0.3.0 to 0.5.0: "the image's array length is 0, but this program needs 3".

**Cause.** To record brokers' claims, `ChangeWriter` was built before `Logins`. Each part makes its arrays as it is built, and an image has them in that order.

**Fix.** The old order is back, and `Logins` is given a callback.

**Test.** `UpgradeTest`, which failed for those three releases.
