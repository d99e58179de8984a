# A voter that lacked much of the log delayed output after the election

**Fixed.** Found by a model that compared the manual with the promises of 0.5.0. [Agreed output](agreed-output.md) had added an exception to promise 3.

**How it showed.** One member of three has long been away, and returns once the leader is dead. It has nothing to replay, so it votes. The winner then publishes nothing until that member has fetched and applied
the log, which has no bound of 5 s.

**Cause.** The election waited only for what a voter knew that it had to apply. Only a leader could send it more.

**Fix.** A vote says how much its voter has committed and applied. A candidate that has enough pre-votes, but needs a voter that is over 64 KiB or 250 ms behind, sends it the committed entries or offers its snapshot (`Tutor`).
It stands once the voter has applied them. That needs no term of its own: every later leader has the committed entries, so what they replace could never be committed. A lesson passes the same checks of term and roll as an append, and admits nobody.

A voter of 0.5.0 is not taught. Nor is one whose log ends before a forced admission, since what it holds for committed may have been given up. Those elections go ahead as before.

| Not built | Why not |
| --- | --- |
| Publish unconfirmed output after 3 or 4 s | It brings back [S15](bug-s15-diverged-leader-beside-a-replay.md) |
| Call a leader elected only once it serves | It changes a word, and the term would still begin long before its output |
| Let the voter judge how far behind it is | Tried. A new process has measured nothing, took 300 KB for 12 ms, and was counted at once |

**Cost.** A failover whose voter is that far behind takes one more round trip, or a few more milliseconds while it applies. A vote has one more field, and there are two more messages.

**What this does not give back.** The outage is as long as before. Its wait now comes before the election, as a replay's does. And 0.5.0 kept publishing while its only live follower replayed, where a leader now gives up serving after 2 s.
S15's proof shows that no rule can publish then without also publishing a diverged leader's results.

**Test.** `ReplayTest.theElectionAlsoWaitsForAVoterThatLacksMuchOfTheLog`: by entries, by a snapshot, and after a power cut that empties a disk. A planted bug takes the fix out.
