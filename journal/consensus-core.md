# Why the consensus core is our own

## The problem

Three state machines need a replicated log. It must fail over in well under 150 ms, never lose an accepted order when a
node returns with an old disk, and run inside a seeded simulator. Writing Raft is a known way to ship subtle bugs, so the
first plan was to use a library.

## The options

Measured before any code was written, on one 32-core AMD EPYC virtual machine: three nodes on loopback, one shared ext4
disk, fsync on, 48-byte orders, open loop. SOFAJRaft and Ratis shared the machine with other work.

| | p99 at 300,000/s | Highest rate with p99 of 10 ms | Cores | Silence after kill / pause, tuned | A node returns with an old disk |
| --- | --- | --- | --- | --- | --- |
| Aeron Cluster 1.47.4 | 1.4-2.3 ms | 3M/s | 16 | 312 / 311 ms (11 s by default) | loses acknowledged orders |
| SOFAJRaft 1.4.1 | 4.3-55 ms | 0.3M/s | 3.3 | 293 / 168-251 ms | loses acknowledged orders |
| Ratis 3.2.2 | 7.7-10.4 ms | 0.3M/s | 5.7 | 313-401 / 206-392 ms | loses acknowledged orders |
| Copy and sync, no protocol | 0.8-1.2 ms | 8M/s | | | |

The last column is outside those libraries' fault model, since Raft assumes that a disk keeps what was synced. It is
inside ours, and it cannot be added from outside: it changes who may vote and whose acknowledgement counts. About 150 ms
of Aeron's failover follows detection whatever the timeouts. SOFAJRaft and Ratis hard-wire their threads and clocks.

## The choice

Our own core, with no thread, socket, file or clock of its own. The risk is paid for by the [Spin model](recovery-model.md)
and the [simulator](simulation.md).

Decisions inside it, each against the usual one:

- **The log since the last compaction is all in memory**, as images of its files. Replication sends slices of those
  images, and nothing reads the disk after start-up. The price is memory, which snapshots bound.
- **Files are never rewritten in place.** Cutting the log starts a new segment whose header overrules the older entries.
  Cutting by overwriting was the first idea, but a crash in the middle can bring back a mixture of two histories.
- **Each entry records how far its writer had synced.** A good entry after a bad one does not prove damage, because one
  write can reach the disk out of order. Calling that damage would stop a whole group from restarting after a power cut.
- **The all-member restart is an ordinary election** with a second way to win, not a protocol of its own. The first
  draft had one round. It is unsafe: a node can grant, then start a later campaign that collects a vote from a peer which
  then forgets it. So the pre-vote and the vote must come from the same incarnations.
- **A new leader serves only after a majority has confirmed its digest.** It costs one round trip at failover, and a
  diverged replica can then never publish as a fresh leader.
- **A follower that is installing a snapshot tells the leader that its index is committed.** Without that, a new leader
  with only this follower left cannot commit, so cannot produce the output that the follower is waiting to copy.
- **Candidates stand in list order** after the lost leader, a tenth of a timeout apart, instead of waiting at random.

## Messages

The plan was SBE. Its fixed-width fields make a result with 64-bit prices and quantities about 50 bytes, and the budget is
25, so messages that exist once an order are hand-packed varints. What is left is sent once a batch, where encoding speed
is not visible. Those messages are Java records with one reflective codec, so a message is one line and cannot drift from
a schema. SBE was not built or measured.
