# spine-4: `restart` counted on a follower that was still replaying

**Fixed.** Found on real processes by a model that tested the core. It is in no release.

**How it showed.** A follower that had missed 25 s of load soon held the whole log, and was replaying it. `restart` of the other follower went ahead, and no order was answered for 6.7 s.

**Cause.** A leader counted on any follower that had synced its log. Since [output waits for a majority](agreed-output.md), that majority must also have applied it.

**Fix.** A follower counts only if it has at most a second more to apply than its leader. `restart`, `replace-disk`, `await`, `members` and the leader's own check of a change all go by that.
Handovers and the count of disks with room are as they were, since a replay harms neither.

**Cost.** Those commands wait or refuse while a needed follower replays.

**Test.** `ReplayTest.noMemberIsSpareBesideOneThatReplays`.
