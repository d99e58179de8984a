# The simulator's checker missed 2 ms of a slow turn (seed 60019358, open)

Found by a model that ran the 20,000 seeds from 60,000,001 on 1e27e3ea. [One other](bug-seed-60005082-healed-link-stayed-narrow.md) failed.

**How it showed.** Matching cancelled an order as late, and the reference matcher did not. Its deadline was at 2,041 ms. The product had its sender's time as 2,042, and the checker as at most 2,040.

**Likely cause.** The leader had a slow processor then, on which each reading of the clock takes time. `Wiretap` notes when a frame arrives, and the leader reads its clock some steps later. That time has really passed, so the cancel would be right. We printed the three times, but did not trace the steps.

**Not fixed.** The checker should take the time at which the leader has finished with the frame. That would allow more than it does now, so it needs an independent review.

**Test.** None. Later changes to the messages give the seed another run.
