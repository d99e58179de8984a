# The simulator's healed link stayed narrow (seed 60005082)

Found by a model that ran new seeds.

**How it showed.** A group had no leader 20 s after every fault had been healed. Its third sound member was waiting for a snapshot.

**Cause.** The simulator, and not the product. A piece of 255,276 bytes was sent on a link of 12,239 bytes a second. The link was widened 0.36 s later, but the frame's arrival had been fixed at 20.9 s.

**Wrong guess.** We first suspected that output which no majority had confirmed held up the fetch. The trace had one request for a piece, and one answer that never arrived.

**Fix.** The final healing also speeds up the frames that are under way. Everything before it, and every limit, is unchanged.

**Test.** The seed is in `RandomSeedsTest`. It failed before the change.

**Cost.** None.
