# The simulator's checker missed 2 ms of a slow turn (seed 60019358)

Found by a model that ran the 20,000 seeds from 60,000,001 on 1e27e3ea. [One other](bug-seed-60005082-healed-link-stayed-narrow.md) failed.

**How it showed.** Matching cancelled an order as late, and the reference matcher did not. Its deadline was at 2,041 ms. The product had its sender's time as 2,042, and the checker as at most 2,040.

**Cause.** The checker was wrong. We replayed the seed with each reading of the clock printed, and got the same trace hash. The leader had a slow processor, on which a reading took 1.26 ms.

| World's time, ms | Step | Wait so far | Sender's time |
| --- | --- | --- | --- |
| 1,745.45 | Order management sends the block | 0 | 1,743 |
| 2,043.14 | The leader takes the frame, and `Wiretap` stops counting | 297.69 | 2,040 |
| 2,044.40 | `NodePort` reads the clock | 298.95 | 2,041 |
| 2,045.66 | `LeaderDesk` reads it, and `Transit` says that at least 299 ms have passed | 300.21 | 2,043 |

So the product's 2,042 was below the truth, and the deadline had passed before the block was logged.

**Fix.** `Wiretap` counts until the receiver has finished with the frame, which is when it has proposed the block. The seed then passes on 1e27e3ea, with the same hash.

**What that allows.** A cancel for a deadline that passed while the leader dealt with that very frame. Only a slow processor or a test's `spend` makes that take time, so every other bound is as it was.
It does not count the rest of the turn. Which orders must be cancelled has not changed. Counting exactly two readings would be 3.8 ms stricter here, but would copy the product's code into its checker.

**Tests.** `SlowTurnTest.anOrderWhoseDeadlinePassesMeanwhileIsRightlyCancelled` fails without the fix. The planted bug `WAIT_IN_TRANSIT_OVERSTATED` shows that the audit still refuses a cancel that comes a few milliseconds early in such a turn.

**Wrong guesses.** The first tests passed without the fix, since matching's own time made the order late too. It must be behind, by less than order management is told of.
