# ribs-1: a new leader of matching reopened the venue beside a full group

**Fixed.** Found on real processes by a model that tested the fix of [spine-3](bug-spine-3-full-group-closed-only-itself.md), which had listed it as a mere cost.

**How it showed.** In 4 of 8 handovers, `oms-2` took orders for 50 to 100 ms, and they filled an order that its owner could not cancel.

**Cause.** A new leader took a group that it had not heard for one with room.

**Fix**, in rules 6. The leader logs which groups are short (`RoomWatch`). Its successor goes by that until it has heard a group, or has led for 15 s.
Taking every unheard group for full would close a healthy venue at each failover.

**Cost.** One entry in matching's log for each change, and 2 KiB of state. Its followers now look too, every 10 ms.

**Test.** `FullGroupTest.aNewLeaderOfMatchingKnowsBeforeItHasHeardTheFullGroup`.
