# raft-4: no leader, although every node of the file ran

Found by simulator seed 47009316 (W5), and shown on real processes by a model that tested replication.

**How it showed.** Five members shrank to three and one was replaced. The two that had left returned to the file with their old disks, and the power failed. The newest member waited for those two, which ran.

**Cause.** A rebooted node helps no election while two of its file's members [may have a better log](bug-m18-old-roll-elects.md). It learned of their logs only when they stood, and they ask only the members of their own old rolls.
An invited node that had copied the log was never heard either, since it is in no roll.

**Fix.** The waiting node asks them, on a link of its own that carries no votes, and the answer to a vote says where the voter's log ends. A log that lacks a committed change counts as the worst.
That replaces both listening to pre-votes and the broadcast by which an empty node showed its log. A voter that holds up another's election now names whom it awaits, too.

**Cost.** A node of 0.5.0 does not say where its log ends, and one of this release no longer announces an empty log. So a half-upgraded group that reboots with a file two members ahead of its log waits until all are upgraded.

**Tests.** `MembersTest.soDoesOneWhoseJoinersHaveOldDisksAndNeverHeardOfAMember` and the seed, in `RandomSeedsTest`. Both failed before.
`butAFounderThatRebootsBeforeItHasGrownLeadsOnceANewNodeRuns` had expected the wait for a running node. It now expects it while both are down, and an election once either runs.
