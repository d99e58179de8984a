# One fast clock of three misdated trades when a follower woke from a pause

Found by a model that tested the core. Matching's leader was 20 s fast, and both followers were right. One was paused for 8 s. As it woke, 22 trades were dated 7.7 s ahead, and orders expired up to 3.8 s early.

**Cause.** An answer gives a peer's clock only to within its round trip. `GroupClock` took the moment in that range that best fitted its *own* clock. So a late answer became a second vote for the wrong clock, and the median.
A distant member did the same for good, by its one-way delay.

**Fix.** Once a node's clock is over 1 s from the time that a majority last gave, answers are fitted to that time instead. A clock within the second, which raises no alarm either, is treated as before.

| Option that lost | Why |
| --- | --- |
| Ignore every late answer | A cold process's first answers are late. A new group's leader would then have no majority of clocks, and no time in its log to go on from |
| Always fit to the agreed time | When all clocks are corrected by less than a round trip, distant members would keep confirming the old time |

**Left.** A process that has never had a majority of clocks has only its own to expect.

**Test.** `WallClockTest.aLateAnswerIsNoSecondVoteForTheLeadersWrongClock`. It uses a slow link, because the simulator's links are dialled again before a pause is long enough.

**Cost.** None that shows: the work is done twice a second for each peer.
