# M6: `restart` counted a follower with a stuck disk

Found by a model that tested the operator's tools.

**How it showed.** One follower's disk hung, and `restart` stopped the other. No order was answered for 1.8 s.

**Cause.** Any node that called itself a follower was healthy.

**Fix.** A leader's status names the followers that are admitted, live, nearly level and not stuck in a sync. The guard, `await` and `members`
count only those. Matching the words of the node's note was the other option, and would have missed a follower that is far behind or cut off.

The first fix passed its tests and failed on real processes: a node left out every field above the link's version, which is 2. The tests had
looked into the node. They now ask over a link, and only a reader of version 1 is spared later fields.

A model that read the fix saw that "nearly level" was measured in the log that the leader keeps. If that is under 8 MiB, a follower that was fetching a snapshot
counted. `restart` was not misled, since it also asks the follower, which says `recovering`; the leader's own guard on a change of members was. Such a follower no longer counts.

**Tests.** `MembersTest.aFollowerWhoseDiskIsStuckIsNotKeepingUp`, `LongFetchTest.theLeaderDoesNotCountOnAnAdmittedFollowerThatIsFetching`, and `ClusterStatusTest`.

**Cost.** One more field in a status. A leader of 0.3.0 or older does not send it, and its followers' own word is taken as before. A disk counts as stuck after 2 s.
