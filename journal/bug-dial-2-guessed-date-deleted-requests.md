# dial-2: a guessed date deleted the record of requests

Found on real processes by a model that tested the back office under wrong clocks.

**How it showed.** Every host rebooted onto clocks that were eight years ahead, which raised `date_guessed`. One hour of that date ended, and within 35 s both ledgers had deleted that day's true parts.

**Cause.** `Curator` went by the earlier of its host's clock and the newest part's time. They were meant as two witnesses, but the guess came from the same clocks.

**Fix.** When a part is due, the curator asks the group's leader with the new call `GetDate`. It deletes nothing on silence, a guess or a dispute, and otherwise goes by the earliest of the three times. The standby's keeper does the same.
The leader answers after a round of its followers, since a deposed one may have missed `set-time`.

| Other option | Why not |
| --- | --- |
| Mark guessed parts in the record | It needs new rules, and the parts of 0.7.0 have no mark |
| Go by the last closing | A venue that prints no statement would never delete |
| Limit how fast the bound may advance | It would have to outlast the ledger's own reboot |

**Cost.** Nothing is deleted while order management is down, its date is in doubt, or rules 8 have not started: a leader of 0.7.0 would close the link on the new call. An operator who confirms false clocks with `set-time` still has parts deleted.

**Also fixed.** A peer's error during the copying counted as "nothing to copy", so a ledger that had jumped was ready while it still had a gap. It now stays behind until the gap is filled, or every peer has answered.

**Tests.** `RecorderTest.nothingGoesByADateThatTheGroupDoesNotVouchFor` and `aJumpIsNotMendedWhileAPeerThatMayHaveItsPartsFails`.
