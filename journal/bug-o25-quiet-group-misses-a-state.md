# O25: a group that had sent nothing missed a halt or a resume

**Problem.** Matching told a change of state only to the order-management groups that had sent it a message. Any other group that was
down for a `halt` showed the venue as open afterwards. One that was added in a halt and missed the `resume` stayed halted. It then handed
that halt to a new matching group, which closed every instrument in a healthy group. No trade was made in a halt.
A model that tested [the guide](../docs/halts.md) on real processes found all three.

Only the last option was built.

| Option | Verdict |
| --- | --- |
| Send the failed command again | The guide promises that the group follows by itself |
| Order management greets matching with a directive | It takes sequence 1 in every new cluster, and [a restore counts it as lost data](states-in-matching.md) |
| Tell every possible group | It makes receipts streams that nobody reads or trims |
| **Matching's leader logs that it has met the group** | An idle publisher already calls ten times a second. `MatchingCall.Meet` takes no sequence, and is not logged until some state has changed, so never under rules 4 |

A group is told every state that another group set last, once: at `Meet` or at the end of its first block, whichever comes first.
Without the second, an order that overtook `Meet` would make the group known and leave it stale.

**A trap.** Order management took any receipt as proof that it had sent something. A notice alone would then have stopped a new group
from passing over trimmed results. `hasOnlyAsked` now covers a group that has sent nothing.

**Tests.** The four new cases of `HaltsTest` were seen to fail with the catching up taken out. The leader's part, in `SilenceWatch`, has no test of its own.

**What is left,** by reading. Both apply to any group, and sending the failed command again mends them.

- A group that gives a matching group its first instrument before the notice of a resume has reached it still hands over its halt.
- A halt that closed only admission and never reached matching leaves no version. So a group that misses the next resume stays closed.
