# S10: one unreadable sector stopped a node at every start

Found by a model that tested the core of 0.3.0.

**How it showed.** A real read error under a segment that both peers held stopped the node 3 to 4 s after each of three starts. In the simulator,
so did one in the snapshot, the log or the ballot. A leader stopped when a follower asked for its unreadable snapshot.

**Cause.** Only a missing file or a wrong checksum counted as damage. Any other error ended the process, and the next start met it again.

**Fix.** A failed read is damage. A failure to open a file still stops the node: a process that is out of descriptors would otherwise give up every file.

| Unreadable | Then |
| --- | --- |
| A stream's segment | A peer supplies it. The file stays until then, or until it is trimmed |
| The snapshot, a log file or the ballot, at a start | It is renamed to `damaged-*`, and the node recovers from its peers |
| A snapshot that a peer is fetching | The node takes another |
| What a forced admission has prepared | It counts as none, so the node is not the first to lead. A model that read the first fix found this one missing |

**Options.** The first fix left the snapshot and the log alone, because an error that passes would cost the node its vote. But a node that
cannot start has no vote either, and a disk that is away altogether fails the rename too, so nothing is set aside. Reading the bad sector as zeros
would spare more of the log, but would pass for a torn tail, which is not counted as a loss.

**Tests.** `StreamTest.aSegmentThatTheDiskCannotReadIsFetchedFromAPeer`, `BadSectorTest`.

**Cost.** A bad sector in the header of a spare log file costs one readmission.
