# heart-1: a large sweep was accepted only when it had ended

**Fixed.** Found on real processes by a model that tested the core. It came with [agreed output](agreed-output.md), and is in no release.

**How it showed.** A buy that swept 1.5 million orders was answered after 0.83 s, against 0.03 s on 0.5.0. The manual says that it is accepted before it ends, and publishes as it goes.

**Cause.** Replicas compared digests only after whole commands, so every slice of a long one was held until the last.

**Fix.** Under rules 6, each member sends the others its digest at every pause. A slice is released once a majority has had its digest within that entry (`Slices`). Queries still wait for the end.

A difference at a pause starts no dispute, since where a `fok` order pauses depends on cached sums. If no majority pauses alike, or a link breaks meanwhile, the rest of that command's output waits for its end.
Comparing each stream at any ID would avoid that, but a replica would have to read unreleased output back from its files.

**Cost.** One small message to each peer for every 2 ms of a long command.

**Test.** `SlicedEntryTest.aLongCommandIsAcceptedAndPublishesBeforeItEnds`, and a planted bug that takes the fix out.
