# S12: a follower fetched snapshots for ever

Suspected by a model that read the code of 0.3.0, and confirmed in the simulator.

**How it showed.** A follower needed a second to fetch a snapshot, and lost its leader for a moment twice a second. After 30 such faults it had none.

**Cause.** One election timeout of silence, or a new link, sent the fetch back to its first byte. That is 75 ms, in a transfer that takes a minute for a large state.

**Fix.** A fetch of the same snapshot goes on from where it was, over any link. It is given up after 4 s without an offer, or at a forced admission. Until then
the node does not stand, but it lacks committed entries and could not win.

A leader also took a new snapshot once its log held four times `snapshot_every_bytes`, whoever was fetching the last, so under load a long fetch never ended. It now keeps as much
more log as its snapshot is large. That is enough for any follower that fetches faster than the log grows, and a slower one could never catch up. The memory of a log file
that is deleted is freed at once, since there can now be gigabytes of it.

At first this took no account of the disk. A model that tested it had the kept log take the room of the next snapshot, which stopped the leader. It now gives up while twice
its snapshot still fits above the reserve.

**Options.** Keeping the old snapshot open would let a fetch end, but the follower would lack the log after it, and fetch the next. Serving the log from disk needs no memory,
but is a second way of sending entries, beside the one that elections rest on.

**What is left.** The longer log takes only memory that the state and a snapshot could not need, so a leader whose tables or disk are nearly full gives up as before. So does one whose
follower has far more untrimmed output to fetch than state. A larger `snapshot_every_bytes`, or less load, ends either.

**Why it stays open.** A follower that fetches for a time T needs the log that was written meanwhile: r × T bytes, at a rate r. If no member has room for that much, only a lower r can help.
The group would then slow trading for a follower that no commit needs, and one slow disk could hold up the venue. So with full disks this cannot be fixed without giving that up.
The other two cases can be, and have not been. A leader that lacks only memory could serve the log from its disk. One with much output could keep log for that too, where it has the memory.

**Cost.** Beside such a follower, the leader's own restart has more to replay.

**Tests.** `LongFetchTest`, of which `itEndsAlsoIfTheLeaderHasNoMemoryToSpare` is expected to fail.

**A test that raced.** `aLeaderThatIsShortOfDiskKeepsNoMoreLogForIt` stuck the follower's disk only after 1,620 ms of trading, and assumed that the fetch had not ended by then.
Each job on the slow disk takes a random 0 to 150 ms. Once other changes had shifted the seed's draws, the fetch ended 185 ms before that, and the leader rightly took a snapshot.
A model that traced it suspected a lost sync, since 16 fetches took 1,886 ms on average in 0.4.0 and 1,733 ms afterwards. That was chance: at a fixed 75 ms a job they take 1,810 and 1,803 ms.
The disk now sticks as the fetch begins, and the test checks that the fetch never ends. It was seen to fail if the leader ignores its disk, and if it keeps no more log at all.

Until [commits were timed differently](log-agent.md), random seed 2056 showed the case with far more output than state: a member of the bus installs one snapshot after another while a guest's streams grow, and does not catch up in the time allowed.
It passes now by the luck of its draws, and the cause is still there. So `MuchOutputTest` stages that case, and is expected to fail. Keeping log for the output too is a small change, but order management
always holds 1 GiB of reports. Beside any slow follower, its leader could then have that much more to replay.

## The other two cases

**Memory.** Log that does not fit the memory which it had before is now read through a mapping of its file, which the kernel can take back. So there is still one way of sending entries, and the allowance no longer depends on memory.
A file is compared with the memory before that is freed, and a damaged one stays in memory. A restart maps the same segments, or the leader could not have come back.

**Output.** The allowance is the snapshot and the untrimmed output together, at their largest during the fetch. The objection above was the leader's replay. So it now puts off snapshots only until the follower has loaded the last,
and for the long part, the output, only keeps the log. A follower that merely lags holds up no snapshot either. A new leader keeps the log for a snapshot that its predecessor sent.

**What is left.** A leader whose disk has no room for two more snapshots still gives up, for the reason above, unless it can hand over to a member with room. A bad sector under a mapped segment stops the node.

**Cost.** Beside a fetching follower the leader's disk holds up to the untrimmed output's size in more log, and its loop may wait for the disk while it sends the old part. Each turn checks one more segment's age.

**What failed.** With the output's allowance for any follower that lagged, a leader kept log for one that was merely cut off. It is now earned only by a rebuild, and lasts until every follower is near.
`LeftBehindTest` cut its follower off again before the leader had heard of the install, and so no longer got a second one. It now waits for that.

**Tests.** `itEndsAlsoIfTheLeaderHasNoMemoryToSpare` and `theLeaderKeepsItsLogUntilTheFetchEnds` pass unmarked. New are `MuchOutputTest.itTakesSnapshotsAgainOnceOnlyOutputIsLeftToFetch`,
and `StoreTest.aLongLogIsReadFromItsFilesAlsoAfterARestart` and `aSegmentWhoseFileIsDamagedStaysInMemory` on real files.
