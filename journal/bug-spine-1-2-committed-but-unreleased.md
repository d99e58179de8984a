# spine-1, spine-2: a group that committed but could not release did not count as stalled

**Fixed.** Found on real processes by a model that tested the core. Neither is in a release.

**How it showed.** Order management's followers went on logging, but hung writes of streams stopped their applying. A healthy gateway lost its lease, and its trader's quote was cancelled (spine-1).
The group also kept calling matching, so a departed trader's protected quote traded 28 s later (spine-2).

**Cause.** The fixes of [heart-2](bug-heart-2-stalled-commits-end-a-lease.md) and [J3](bug-j3-group-that-cannot-commit.md) took a commit for progress. Since [output waits for a majority](agreed-output.md), only a release is.
Such a leader stops serving after 20 election timeouts. That is 2 s in the simulator, which hid both.

**Fix.** `Proposer.isStalled` goes by when a command's proposer was last told its outcome. That is the last stage, so it covers a hold-up in any of them.

**Cost.** A reading of the clock for each command. One command that takes over a second to apply now counts as a stall too.

**Tests.** `StalledCommitsTest.theSameHoldsIfTheFollowersLogButDoNotApply` and `aGroupWhoseFollowersDoNotApplyFallsSilentSoThatMatchingPullsItsQuotes`, with an election timeout of 1 s.
