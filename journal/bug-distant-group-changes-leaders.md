# A distant group kept changing its leader

**Found** by seed 6 of `SlowLinksTest`, once gateways' extra messages had shifted its random draws. Order management and one matching group were
546 ms apart, there and back. Order management handed over three times in 2.1 s, and a trade waited 1.8 s where 0.8 was due. No answer was wrong.

**Cause.** A caller counts a leader as lost after 0.4 s of silence, and then tells each member that has answered its last probe. A new leader announces
itself unasked, and its first answer to a probe takes a whole round trip. The followers had been probed only every 0.5 s, so one had usually just answered, seemed nearer, and was
handed the lead. That made a new leader, and so on.

**Fix.** The caller probes the other members 0.1 s before the leader counts as lost. In a group that is all far away, those probes are still unanswered when the time comes.
Where only the leader is cut off they are answered at once, so that handover comes no later than before.

We first counted each member's unanswered probes, to prove that it had outrun the leader. A planted bug that removed the counting went unnoticed in 13 phases, so only the early probe was kept.
A late answer to an older probe could in theory still cause a handover.

`aGroupThatIsAllFarAwayKeepsItsLeader` failed in all 13 phases without the fix.

## A late word about the former leader

`norDoesALateAnswerToAnOlderProbeMoveIt` failed at 420 ms each way once [the tick's](deadline-tick.md) extra messages had shifted its random draws. The leader crashed at 6,090 ms, and its successor led at 6,092.
Matching said at 6,506 that it heard no leader, 6 ms before the news reached it. That word arrived at 6,926, long after the 300 ms in which a new leader discounts such words, and the successor handed over.

The word had gone to the successor as well. A caller sends it only to members that it hears, so a leader that gets it is heard, and now leaves that caller out of the count.
Naming the lost leader's term would not do, since a caller that is cut off from a new leader has an old term too. A word that happens to go only to a follower can still cause one handover.

## A frozen follower in a quiet venue

The same work found a second stall. A logon waits until the chosen follower knows its account, and a follower was left only when another's stream was
further on. With nobody trading, a frozen follower therefore held a logon for 4.0 s, until its link timed out. It is now also left when it has missed two probes that another follower has answered, which takes under 0.8 s.
