# The log that was kept for a member was dropped as it returned (return-1)

Found by a model that traced a failure of `LeftBehindTest` in the simulator.

**How it showed.** A leader kept 15 KB of log for a member that was cut off, well within the 62 KB that it may. When the link was back it dropped that log, and the member fetched a snapshot. It cost only time.

**Cause.** `Progress.onConnected` sets `windowStart` to the log's end until the member says where it is, and `neededAfter` took that for its place.

**Fix.** The log is kept from where the member last acknowledged, or was last found to be. A new link changes neither. The bound on what is kept is the same.

`aHundredInstalledSnapshots...` rested on the bug, and no other named test of the simulator did. It failed in round 86, where the member's answer came first and it rightly needed no snapshot. Each round now lasts until the leader has given the member up, with the same assertions. [Another model found that as strict](replaced-tests.md#checked-last).
Two wrong guesses came first: that the leader still took the member for rebuilding, and that the state had grown.

**Test.** `LeftBehindTest.aMemberThatWasBrieflyAwayNeedsNoSnapshot` failed without the fix.
