# plugs-2: a listing before `setup` let a new group serve revoked keys

Found on real processes by a model that tested the fix of [wires-3](bug-wires-3-new-group-served-revoked-keys.md).

**How it showed.** After `add-instrument` on a matching group that was not set up, a revoked admin key had it issue a trade key.

**Cause.** The group took its first input for proof that `setup` had copied the revocations, and threw its list away.

**Fix.** Its leader logs those that it lacks, as a new bus does, and a member keeps the list until they are all applied.

**Cost.** A revocation may be logged twice.

**Test.** The end of `AddedGroupsKeysTest`.
