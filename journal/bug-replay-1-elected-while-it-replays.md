# replay-1: a member was elected while it replayed

**Fixed.** Found on real processes by a model that checked the promises of 0.6.0.

**How it showed.** A group of three crashed under load, and two members came back. The one that still replayed had a few more entries than the one that was ready. It was elected at once and handed over, and its heir published nothing
until the replay had ended. In 8 of 8 crashes trades came 2.1 to 8.0 s after the last election, where promise 3 allows 5 s. Started in the other order, the two took 0.2 s.

**Cause.** A member that replays stands in for a ready rival whose log is slightly shorter, so that it can send it the rest. The rule that [a majority must have replayed](agreed-output.md) counted only voters,
and took the candidate for ready. A handover has no pre-vote, and so had no such rule at all: `stop` on a leader beside a replay elected an heir that nobody could confirm.

**Fix.** The candidate counts itself among those that replay. A stand-in therefore wins early only where that helps, beside a majority that is ready without it.
A leader picks no heir unless a majority is within a second of that heir, and a leader that is stopping does not count itself.

An ordinary failover is untouched: its candidate does not replay, or it would not have stood. The outage in the bug's case is as long as before, but its wait now comes before the election.
A leader that is told to stop beside a replay serves for its 2 s, in case the replay ends, and then goes without a successor.

| Not built | Why not |
| --- | --- |
| No stand-in | After a power cut the member with the best log may be the only one that replays, and two ready members would wait for it |
| A pre-vote in each handover | One more round trip in which nobody serves. The leader already has each follower's backlog |
| A fixed limit on the backlog | An overload that slows all members would forbid every handover |

**Why no test had shown it.** `ReplayTest.whenAllMustReplayNobodyIsElectedUntilItCanServe` has all members replay at one speed, so none is ready while another replays, and nobody stands in.

**Tests.** `ReplayTest.aMemberThatReplaysAndHasTheLongerLog...` saw an election after 0.16 s without the fix, and `aLeaderThatIsToldToStopBesideAReplay...` at once. A planted bug takes the first part out.

**The fix hid an older planted bug,** which lets a member stand while it replays. That member now loses beside one ready voter anyway. The older check still matters beside two, who would elect it.
Our first scenario let it start a second before them, and caught nothing: its replay slows its loop, so they won the race. `aMemberThatReplaysLeavesTheElectionToAReadyMajority` also cuts the link between them for a second.
