# Formats that can change

## The problem

0.1.0 could not gain a field. The codec refused a message with bytes left over, a snapshot's layout had to match the
program's exactly, and the version that a link negotiated reached no code. We found this by trying to give a trade a
time: each place that the time had to go would have made stored data or an old client unreadable.

Three things had to hold at once.

- A published ID keeps its bytes. A node rebuilds its message buffers by replaying its log, so new code must turn an old
  entry into the old message, checksum included.
- Replicas compare a digest of their state's history. Two nodes that restart from old snapshots at different indexes
  replay different stretches with the new code, and must still agree. So even a change that no result shows, such as
  which order a cache remembers, has to leave old entries alone.
- From now on, old and new nodes share a group during an upgrade.

## Messages

| Option | Why not, or why |
| --- | --- |
| Protocol Buffers or SBE | Either changes every existing byte, so 0.1.0's logs and clients would need the old codec kept beside it |
| A length before each record | The same: old messages have none |
| New fields at the end of their own record | Fails for a record inside a list, whose end cannot be told from the next item's start |
| A new tag for each changed message | Works, but doubles a message and its handlers for each added field |
| **One section for each version** | Chosen. First come the fields of version 1 at any depth, then those of version 2, in the same order |

With sections an old message is a prefix of the new one. A reader takes missing sections as zeros and ignores those that
it does not know, so neither end needs the other's version. The one exception is 0.1.0's own reader, which refuses
trailing bytes; for it a writer stops after section 1. A message with later fields is read once for each section, since
only reading a section finds its end. That touches only messages sent once a batch or less often.

These options were weighed by reading, not built: all but the last fail on correctness or on code, not on speed.

The messages of the streams are written by hand, and their readers always ignored trailing bytes. They gain fields at the
end. A time of zero means "from 0.1.0", and such a message is written as 0.1.0 wrote it.

- A result's kind has two bits, all in use. `amended` is therefore written as `reduced` with a price and the open lots
  after the time. A consumer from 0.1.0 sees the lots that were taken off, or zero.
- A time is stored whole, in six bytes. A difference from the previous message would take one, but a message could then
  not be read alone, which `sync`, Kafka records and the results sent to each group all need.
- A trade's ID costs a result nothing: the group is the stream's, the result ID is its position, and the generation is in
  the high bits of its sequence. The result ID cannot give the generation, because a restore that keeps the bus
  goes on with consecutive IDs.

## Rules

Every change of behaviour belongs to a version of the rules, and the log says where each starts. Version 2 is the
baseline: a leader leaves version 1 before anything else, so an operator has no step to forget, and version 1 only replays old
entries. A group that is new, or comes from 0.1.0, starts at the newest version. In any other, a leader that knows a later one asks every member, and
starts it when all have said in one round that they know it. An operator's command did that at first, but version 3 corrects
wrong answers, and a forgotten step would have kept them. The price is that the last member's upgrade cannot be taken back.

## State

A machine's state is a list of arrays. A later layout only adds arrays, which join the image and the digest when the log
starts that layout. Until then a new program writes the old image, byte for byte.

Converting a snapshot as it is loaded was the obvious design, and is wrong here: replicas load snapshots from different
indexes, so they would convert different states and their digests would part for good. Migration in an entry of the log
happens at one index everywhere.

## Testing against the real release

A release compiled from today's sources shares today's mistakes: change a digest, and both sides change. So
`PreviousReleaseTest` builds 0.2.0 from the history. A stored jar would add tens of megabytes to the repository at each release.
With one added to matching's digest, it fails in its first mixed phase, where the new member stops.

An erased follower is sent the log, not a snapshot, until its leader has dropped a log file, which is at least 2 MiB.
So the test starts with 300,000 requests, and reads each installation from the node's log.
