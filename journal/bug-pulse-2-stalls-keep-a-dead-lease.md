# pulse-2: recurring stalls kept a dead gateway's lease

**Fixed.** Found on real processes by a model that tested the fix of [heart-2](bug-heart-2-stalled-commits-end-a-lease.md). It is in no release.

**How it showed.** Order management's syncs stalled for 1.5 s in every 5. A killed gateway's protected quote was filled 30 s later.

**Cause.** Every stall of over a second gave each lease a whole new 5 s.

**Fix.** A stalled leader's tick adds only its own interval. So a stall counts for its first second, as any outage does.

**Test.** `StalledCommitsTest.stallsThatKeepReturningDoNotKeepADeadGatewaysLease`, and a planted bug that renews in full.
