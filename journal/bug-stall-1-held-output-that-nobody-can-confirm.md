# stall-1: a group waits for output that a rebooted member holds back (seed 70003738, open)

Found by a model that ran over 6,000 of the simulator's seeds from 70,000,001 on edd6bbc4. No other failed. It has not been shown on real processes.

**How it showed.** `oms-1` had no serving leader 20 s after every fault had ended. Nothing was lost or wrong. It took three things at once:

- The leader had started from its snapshot at entry 27, and had lost the file with orders 57 to 85, which matching had not yet taken.
- One follower had rebooted, so it counted for no commit until it was readmitted. It had replayed through entry 27 from an older snapshot.
- The other was far behind, and needed the leader's snapshot with its untrimmed output.

**Cause**, from the seed's messages. The rebooted follower had all those orders, but [releases output only once a majority has its state](agreed-output.md), which was known through entry 24. So it answered `NOT_YET_WRITTEN` beyond order 82.
It sent its quick digest of entry 27, but a member that starts from a snapshot has none until its next command (`Trail.restartAfter`). No next command could commit, because the third member could not finish its install without those orders.

**Wrong guess.** Its status gave 24 as the applied index, so we first looked for what had stopped it from applying. The status gives the released index.

**Not fixed.** We tried nothing. Both ways that we see change what may leave a node, and this delay needs faults on all three members.

| To try | Doubt |
| --- | --- |
| Store the quick digest with the snapshot | A member that has copied a snapshot would then vouch for the member that wrote it |
| Give held output to a peer that names the checksum at its end, as a repair can | The peer's checksum must be one that a majority had |

Whether forcing the rebooted member's admission ends the wait was not tried.

**Test.** `HeldOutputTest` replays the seed, and is expected to fail. A change to the messages can give the seed another run without mending this.
