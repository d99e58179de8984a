# A large snapshot deposed its leader, and each new leader restarted a rebuild

Found by a model that ran a venue of 10 million accounts on 0.6.0. Nothing was lost.

**How it showed.** 7 of the 12 snapshots that leaders took ended in a handover, "because its disk is stuck". A wiped member needed 128 s instead of 45, since a kill and three such
handovers each sent it back to its first byte. A new leader soon takes a snapshot of its own, so nothing bounded the cycle, and meanwhile the group had no member to spare.

## The false alarm

`Reclaimer` frees a replaced file 4 MiB at a time, with a sync for each. For 3.4 GB that is 850 syncs, all inside the job that renames the new snapshot. [Any job of over 2 s](bug-raft-1-hung-lane-stops-the-venue.md) counts as a stuck disk.

| Option | Why, or why not |
| --- | --- |
| A longer limit | A larger state would pass it, and a real hang would be noticed later |
| Jobs report their progress | A second notion of a job's age, for one caller |
| A job for each step | The file's owner would have to drive it, and its next job would queue behind the steps |
| **A thread of its own** | Nothing depends on the steps: the file has no name, and the kernel frees the rest if the process ends. The snapshot also becomes valid that much sooner |

A disk that really hangs there hangs the log's syncs too.

## The restarts

Members' snapshots differ even at one index, because the order of their runs depends on what was written during the copy. So the rest of a file can come only from its writer.

| Option | Why, or why not |
| --- | --- |
| Identical files, so that any member can supply any piece | All would have to snapshot at one index, in sorted order. That undoes [taking turns](snapshots.md) |
| Fetch from a follower, which no election disturbs | Its snapshot may hold what a forced admission gave up, or lie before the leader's log. The leader would have to vouch for it |
| **Stay with the first source** | Any node already serves its file in any role |

An offer now says where the offerer's log starts. A fetch goes on if its snapshot reaches that log, the era is the same, and the source has sent something within 2 s. The fetcher tells the leader its index, and heartbeats pass that on, so that every member
keeps the log after it (`RebuildNeed`). At first only the leader did, and a follower that took a snapshot just before it was elected restarted the copy all the same.
 A former leader puts off replacing a file that is being read. The rule that candidates' offers did not displace each other was a special case of this, and is gone.

Only the loss of the source now restarts a copy. If that also leaves no majority, the copy waits for a leader: a candidate that cannot win teaches nobody, and trading waits for the lost member in any case.

**Found on the way.** The window was counted from the bytes received, not from those written. With more than one piece in flight, a disk slower than the link let pieces pile up on the heap without limit.

**Tests.** `LongFetchTest.itGoesOnFromTheSameMemberAfterEachChangeOfLeader`, `aNewLeaderKeepsItsLogForAFetchFromTheOldOne` and `itTurnsToTheNewLeaderIfTheOldOneFallsSilent`;
`ReclaimerTest.aReplacedFileIsCutDownAndNobodyWaitsForThat`. `kestrel drill large-state` has both at size.
