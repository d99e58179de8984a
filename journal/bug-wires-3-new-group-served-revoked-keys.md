# wires-3: a group that was being added served revoked keys

Found on real processes by a model that tested clients and guards.

**How it showed.** During `add-group`, a revoked admin key had the new group issue an account's trade key, and traded with it.

**Cause.** A replica took its own log's revocations for all, as soon as it had a leader. A new group gets the earlier ones only from `setup`. Only the bus had a guard.

**Fix.** Until it is set up, a member of any later matching or order-management group reads `oms-1`'s list (`EarlierRevocations`), and before it has that it serves no outside key. `setup` now copies the revocations before it lists instruments, which is how matching can tell.
Only copying them earlier would have narrowed the window, and left it open on separate hosts.

**Cost.** A matching group that has never had an instrument needs `oms-1` once after each start before it serves such keys.

**Test.** `AddedGroupsKeysTest`.
