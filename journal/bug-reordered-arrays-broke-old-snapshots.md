# Reordered parts kept old snapshots from opening

Found before any release, by a model that ran `UpgradeTest`. Order management stopped on the data of 0.3.0 to 0.5.0: "the image's array length is 0, but this program needs 3".

**Cause.** To record brokers' claims, `ChangeWriter` was built before `Logins`. Each part makes its arrays as it is built, and an image has them in that order.

**Fix.** The old order is back, and `Logins` is given a callback.

**Test.** `UpgradeTest`, which failed for those three releases.

**A quicker guard.** `SnapshotLayoutTest` names the 281 released arrays by the fields that hold them, and compares their order with a stored list, in a second. It fails when two constructors are swapped.

- A name given at each `memory.array(...)` would have changed about 130 calls, and a table's four arrays would each have needed their owner's prefix.
- The shortest path of fields was tried first. It gave `closings.venue.fields` for `state.venue.fields`, so any new reference would have renamed arrays. The first path in the order of declaration nearly always goes through the owner.
