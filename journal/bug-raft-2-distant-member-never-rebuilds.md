# raft-2: a member 150 ms away never rebuilt

Found by a model that tested replication, on real processes behind a delay line.

**How it showed.** With an empty disk and a round trip of 150 ms, a member was still `recovering` after 60 s. The line had carried 33 MB, of which it kept 905 bytes.

**Cause.** `Repairer` gave a peer 1 s to connect and send a whole block of 1 MiB. TCP's slow start needs longer, and each retry was a new connection.

**Fix.** A link says how much of its next frame has arrived, and a transfer is given up only if that has not moved. The wait also doubles, up to 16 s, with each silent peer, for the time before the first byte.

**The same mistake elsewhere.**

- A piece of a snapshot, or a batch of entries, holds up the heartbeats behind it. The leader then dialled again after 2 s, and the follower dropped its fetch after 4 s. A follower now acknowledges while a frame trickles in.
  It does not take those bytes for a sign that the sender still leads, since a deposed leader sends on the same link.
- A fetch asked for the start of a hole, which a moving trim had passed by the time the question arrived. After two such refusals it asks for the later half first.

`RecoveryTest.anEmptyDiskIsRefilledFromASnapshotBeforeItVotes` took about all of its 20 s on a slow disk, and passed or failed as other changes shifted its draws. Each fetched segment had a sync of the folder to itself. They now share one.

**What was left.** A new leader offered its own snapshot, so an election restarted a fetch that had not yet loaded one. [That is fixed too](bug-rebuild-restarted-by-each-leader.md).

**Cost.** A fetch that meets several silent peers turns to the next one later. Nothing on an order's path.

**Tests.** `NarrowLinkTest`, for which the simulator learned narrow links. Its three cases fail without the fix. Seeds above 50,000,000 narrow links at random.
A first version narrowed the link to 3,000 bytes a second, which is about what the heartbeats take, and no snapshot arrived.
