# raft-1: one hung sync of a stream segment stopped the venue

Found by a model that tested replication, on real processes.

**How it showed.** One `fdatasync` in the leader's `streams/` never returned, while its log still synced. It stopped applying and went on leading beside two healthy followers, with no alarm.

**Cause.** Only the log's sync was timed. The `segment-writer` lane backed up, the applier waited for it, and no reason for a handover covered that.

**Fix.** Two signs, neither of which names a lane, so that a new lane is covered too.

- The platform says how long its workers' oldest job has run. After `stuckDiskNs` the node raises `disk_stuck`, tells its leader, is no heir, and stands late. A leader hands over.
- A leader that for as long has not reached an entry which a follower has applied hands over. That covers a hung applying thread, and a lane that crawls.

Both are timed by the loop's turns, so a pause of the whole process is no hang. Such a leader also takes an heir that is shorter of room.

**Not built: counting the lanes in the log's own check,** as the finder proposed. That check makes a leader step down and bars a node from votes. Workers run at a low priority and
delete large files, so a 2 s job on every member, or on a group's only one, would have stopped a group that could serve.

**Cost.** One more field in a follower's report, and two clock readings for each background job. Nothing on an order's path.

**Tests.** `HungLaneTest`, for which the simulator learned to hang one lane; eight of its nine cases failed before, and the ninth guards against stepping down.
`EventLoopTest.aJobThatHangsShowsUntilItEnds`. Seeds above 50,000,000 hang lanes at random.
