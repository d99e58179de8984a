# The log that was kept for a member is dropped as it returns (return-1)

**Open.** Found by a model that traced a failure of `LeftBehindTest` in the simulator.

**How it shows.** A leader keeps 15 KB of log for a member that is cut off, well within the 62 KB that it may. When the link is back it drops that log, and the member fetches a snapshot. It costs only time.

**Cause.** `Progress.onConnected` sets `windowStart` to the log's end until the member says where it is, and `neededAfter` takes that for its place.

**To try.** Go by `syncedIndex` wherever this leader knows one. It was not tried: tests that stage a snapshot's transfer may rest on the bug.

`aHundredInstalledSnapshots...` did. It failed in round 86, where the member's answer came first and it rightly needed no snapshot. Each round now lasts until the leader has given the member up, with the same assertions. No second model has checked that change.
Two wrong guesses came first: that the leader still took the member for rebuilding, and that the state had grown.

**Test.** `LeftBehindTest.aMemberThatWasBrieflyAwayNeedsNoSnapshot` is expected to fail.
