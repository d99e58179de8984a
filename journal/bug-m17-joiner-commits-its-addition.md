# M17: a new member committed its own addition, and one old disk then lost orders

Found by a model that tested the fix of [M9](bug-m9-one-crash-while-growing.md). No release had it.

**How it showed.** c was replaced, and b died just before the new c was added. Orders went on with a and c. After a power cut a had an old disk and c booted last.
a and b knew only the roll of those two, and elected a leader as "all members". Of 25 accepted orders 5 were left.

**Cause.** An election by all is safe only if an intact member of that roll knows of any later one. So a majority of the old roll must hold the entry that changes it. That used to follow
from the newcomer's not being admitted yet, and the invitation took it away.

**Fix.** Until an addition is known to be committed, commits and elections need a majority of both rolls. That matters only from two members to three and from four to five, where it means
that the newcomer does not count. A check entry follows the commit, so that a node which restarts knows of it. A forced node counts the newcomer at once: a model
that tested the fix found that forcing both survivors otherwise elected nobody.

**Options.** Applying the rule to commits alone would let the other two elect a leader who can never commit, and so never admit the third with an empty disk.

**Cost.** While a host is replaced, the loss of a second member stops the group until that one is back, now until the addition has committed.

**Tests.** `MembersTest.aJoinerDoesNotCommitItsOwnAddition` and the next three.
