# M2: processes followed another group's leader

Found by a model that tested the operator's tools.

**How it showed.** After `members --size 5`, `--size 3` and `add-group`, the new group had the freed ports. Running processes
took its leader for the old group's. Trades went to the wrong bus and were trimmed unread, or trading stopped.

**Cause.** `GroupLink` never dropped a member, and believed whoever answered at its address.

**Fix.** Nothing that a node says counts until it shows a roll that shares a name with the last leader's, or at first with the list that
was given. Members that the leader's roll lacks are dropped. That roll may be uncommitted, so while nobody leads, the rolls of
followers are dialled too. `status` and the survey of memory check names in the same way.

That left one case: a removed member's name and address both pass to another group, and a process starts with a list that still has them. Such a list is a true
part of the other group's, so no check at the link can tell. It is prevented instead. `members` takes a new name, and `format` a node of a second or later group,
only if the name starts with its group's. That also protects programs of older releases.

**Options.** A group's name in `Leadership` was written first, and taken out again. Programs give only a list of members, so the first answer would still
have had to be judged by names; and nodes of older releases send no such field, while they do send their rolls.

**Tests.** Three in `CallerTest`, starting with `anotherGroupsLeaderAtAMembersAddressIsNotFollowed`, and `GrowthTest` for the names.

**Cost.** A program must give members their real names, as the manual's example does. A member that is added by hand can no longer have any name.
The first group of each kind may still be founded with any, so that a bus with such names can be rebuilt.
