# note-3: after a forced admission, new rules wrote under IDs that were already published

**Fixed.** Noted by a model at the end of a round, and shown on real processes by a model that tested restores.
A survivor that had missed the upgrade from 0.5.0 was forced. `changes-1` then stuck for good, and later deposits reached no statement.

**Cause.** The leader started rules 6 before its era. They publish each broker's claim, and did so under the ID that the lost members had given it, with another time. The era then found the stream not behind the published tail, and moved nothing.

**Fix.** The streams move first, in [the one entry that starts a life](start-of-a-life.md).

**Test.** `RecoveredClaimsTest.aSurvivorThatMissedTheSixthRulesGoesOnFromThePublishedChanges`.
