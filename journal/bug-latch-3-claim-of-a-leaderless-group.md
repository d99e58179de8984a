# latch-3: a forced admission forgot a claim while the other group had no leader

**Fixed.** Found by a model that tested the fix of [attic-2](bug-attic-2-claim-in-another-group.md). The ledger had the claim, in the other group's changes. After the admission, a trade key of the broker's accounts traded.

**Cause.** The command asked only groups with a leader, and read only the forced group's own changes. It took a silent group for one that knew nothing.

**The first fix** read all that a group without a leader had published. It did not refuse, for fear that two lost groups would wait for each other. That left a claim which the group had yet to publish, and a revocation which the bus had trimmed and the ledgers had lost.

**Fix.** Revocations and claims only accumulate, so the command keeps the union of all that it can find (`KeyBans`), and silence is no answer.

- It asks each other order-management group as it asks groups of other kinds: through the leader, or else by a rehearsal on its members. `Rehearsal.Findings` has the bans. A stopped group is a refusal.
- A rehearsal needs no leader, so the fear was groundless: two lost groups are forced one after the other.
- The published changes are still read, since the other group may have lost entries too. The survivor's own peers, which are rehearsed anyway, add theirs.
- `setup` spreads the union of all groups' revocations, not only those of oms-1, and the claims too.

| Other option | Why not |
| --- | --- |
| Only spread the union in `setup` | The keys would work until somebody ran it |
| Have each group ask the others before it serves | One group's outage would stop all the others |
| Take a member of 0.6.0, whose rehearsal names no bans, as having none | That is the bug again. The command asks for its restart on this release |

**Cost.** A rehearsal on each running member of a group without a leader, and a reading of that group's whole history of changes. A rehearsal counts entries that were never committed, so a revocation or a logon that was asked for and not confirmed takes effect.

**Tests.** In `RecoveredClaimsTest`. `aForcedAdmissionWaitsForAStoppedGroup*` and `andARevocationThatOnly*` were expected failures, with the other group stopped. `aForcedAdmissionKeepsOneThatOnlyAnother*` now loses both groups. `theSetupSpreads*` is new.
