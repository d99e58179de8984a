# latch-2: a new group that had input before it heard from `oms-1` served revoked keys

Found on real processes by a model that tested the fix of [plugs-2](bug-plugs-2-instrument-before-setup.md).

**How it showed.** `matching-2` was given an instrument before `setup`, and first started while `oms-1` was down. `oms-2` sent it an order. It then took a snapshot for a revoked admin key, even after `oms-1` was back.

**Cause.** A matching group took its first input for proof that it had the earlier revocations, unless its list showed otherwise. A list that was never read showed nothing.

**Fix.** The proof is made true: the leader takes no first fence until it has read the list and logged all of it. Keeping the list until it is read would have served the key while `oms-1` was away.

**Cost.** Such a group's first orders wait for `oms-1`.

**Test.** `AddedGroupsKeysTest.norIfItsFirstOrderComesWhileTheFirstGroupIsAway`.
