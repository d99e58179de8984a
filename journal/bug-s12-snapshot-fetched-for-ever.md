# S12: a follower fetched snapshots for ever

Suspected by a model that read the code of 0.3.0, and confirmed in the simulator.

**How it showed.** A follower needed a second to fetch a snapshot, and lost its leader for a moment twice a second. After 30 such faults it had none.

**Cause.** One election timeout of silence, or a new link, sent the fetch back to its first byte. That is 75 ms, in a transfer that takes a minute for a large state.

**Fix.** A fetch of the same snapshot goes on from where it was, over any link. It is given up after 4 s without an offer, or at a forced admission. Until then
the node does not stand, but it lacks committed entries and could not win.

**What is left.** A leader keeps its log in memory, and at four times `snapshot_every_bytes` takes a new snapshot whoever is fetching the last. A follower whose every fetch
lasts that long starts again until the load eases. Closing that means slowing the venue for one follower, or serving the log from disk. Neither was built.

**Tests.** `LongFetchTest`, of which `itEndsUnderALoadThatOutgrowsTheKeptLog` is expected to fail.
