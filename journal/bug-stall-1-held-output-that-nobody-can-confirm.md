# stall-1: a group waits for output that a rebooted member holds back (seed 70003738)

**Fixed under rules 7.** Found by a model that ran over 6,000 of the simulator's seeds from 70,000,001 on edd6bbc4. No other failed. It has not been shown on real processes.

**How it showed.** `oms-1` had no serving leader 20 s after every fault had ended. Nothing was lost or wrong. It took three things at once:

- The leader had started from its snapshot at entry 27, and had lost the file with orders 57 to 85, which matching had not yet taken.
- One follower had rebooted, so it counted for no commit until it was readmitted. It had replayed through entry 27 from an older snapshot.
- The other was far behind, and needed the leader's snapshot with its untrimmed output.

**Cause**, from the seed's messages. The rebooted follower had all those orders, but [releases output only once a majority has its state](agreed-output.md), which was known through entry 24. So it answered `NOT_YET_WRITTEN` beyond order 82.
It sent its quick digest of entry 27, but a member that starts from a snapshot has none until its next command (`Trail.restartAfter`). No next command could commit, because the third member could not finish its install without those orders.

**Wrong guess.** Its status gave 24 as the applied index, so we first looked for what had stopped it from applying. The status gives the released index.

**Fix.** A member that loads a snapshot starts its `Trail` with that state's quick digest, and counts it as agreed. Its heartbeats then carry the digest, and a peer that has computed the same releases its output.
Nothing more is stored, since the digest is a function of the state.

We had doubted this: a member that has copied a snapshot would vouch for the member that wrote it. The doubt is void, because a snapshot becomes valid only once a majority has had its state.

**A first sketch was half a fix.** It passed the seed, whose snapshot ended at a command. An idle group's snapshot ends at a check, one entry after the peer's last command, and the peer waited for a command at that index for good.
So the trail now also has a digest at each check, for comparing only. What a member sends is unchanged until it loads a snapshot.

**Beside 0.6.0.** Such a member has no digest at a check, would compare a stale slot, and would start a false dispute. So the digest is sent only from a snapshot of rules 7, and the stall stays possible until those have started.

| Not built | Why not |
| --- | --- |
| Give held output to a peer that names the checksum at its end, as a repair can | A second way for output to leave a node |
| Have checks advance the trail's last index too | Every check would cost another acknowledgement, and would need the same care beside 0.6.0 |

**Test.** `HeldOutputTest` stages both ends of a snapshot, and both failed without the fix. It used to replay the seed, which no longer reached the stall once rules 7 had been opened.

## Again, with five members (seed 502)

A change of timing elsewhere brought this out. A candidate that had lost its output files taught three lagging members its snapshot, and then another member won. That one had rebooted, and had computed the missing output anew. It held it back, since only two of five
had shown its state. The three had that very state in memory, and waited for the output. They sent no digest, because a member that is replacing its state compared nothing.

It now sends the restored snapshot's digest, if that is of its leader's era. After a forced admission the leader may have other entries at that index, and the digest would start a false dispute. The second test in `HeldOutputTest` stalled without the fix.
A first staging gave the rebooted member a longer log, and showed nothing: a candidate that cannot win teaches nobody.
