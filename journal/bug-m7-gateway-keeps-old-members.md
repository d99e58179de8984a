# M7: a gateway had no market data after all of a group's hosts were replaced

Found by a model that tested the operator's tools. Another tested the first fix, and found that a group which moves whole stopped trading.

**How it showed.** Three members were moved in turn. Every later subscription got `book_gap`, until the gateway was restarted. When a group moved with its disks,
it elected a leader, but the other groups' streams to it stayed stuck until each of their nodes was restarted.

**Cause.** Each link learnt of members by itself, from a leader. One that was opened late started from the file, and one that was open never heard of a new file.

**Fix.** A process has one `Roll` for each group, which all its links share. It holds the last leader's roll, and the file's list once that has changed. A link with no leader
dials both. `RollWatch` keeps a link to each group that a replica or gateway may first need long after its start, so the roll follows the log even if no new file comes.

**Options.** The first fix only passed a new file to links that were opened later. Passing a roll to every client class would have changed their public constructors, so a link
finds it through its platform, by the list that it was given. Finding it by a shared name could join two groups into one.

**Tests.** `CallerTest.aLinkThatIsOpenedAfterEveryMemberWasReplacedFindsTheGroup` and `anOpenLinkFindsAGroupThatHasMovedWholeByTheFile`; `FileWatchTest.aMovedMemberIsPassedOn`; `RollWatchTest`;
`MaintenanceTest.runningProcessesFindAGroupThatHasMovedWhole`.

**Cost.** One more idle link from a replica to each node of the groups that it may publish to, and from a gateway to each matching node. Your own programs still need the
new addresses when a group moves whole.
