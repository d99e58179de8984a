# 1.6 and J26: needless elections

**1.6 is open.** Found by a model that counted elections in [a test of overload](deadlines.md#the-elections-were-not-the-overloads). Nothing is lost or answered wrongly.

**Cause**, as far as it is known. While all nodes start on one host, a leader waits for a core, or for the collection that ends its warm-up, for longer than the election timeout.

**No fix was built.** A follower cannot tell that pause from a lost host. More patience while nodes are young would slow true failovers after each restart. Without the collection, the warm-up's memory would stay until one falls in trading.

**Test.** `ColdStartTest` gives a simulated leader the longest such pause that was seen, and is expected to fail. It shows the mechanism, and not the pause itself.

**J26 was not reproduced.** It held that a late answer to an older probe could [move a distant group's lead](bug-distant-group-changes-leaders.md). Fifty simulated failovers had no handover. Their round trips were 440 to 1,200 ms, in five phases, with members
probed together and apart. `SlowLinksTest.norDoesALateAnswerToAnOlderProbeMoveIt` keeps half of them. J26's [recovery of 6.4 s](bug-resends-lost-their-deadlines.md) on a starved host was not examined again.
