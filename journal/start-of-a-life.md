# One entry starts a life

**Problem.** After a restore or a forced admission, the first leader logged several entries: the guess of its date, new rules, the lost exchanges, the era with the published tails, and each revocation.
Three of them each had to be first. [note-1](bug-note-1-late-recovery-left-a-false-gap.md) and [note-3](bug-note-3-new-rules-wrote-under-published-ids.md) were two of the wrong orders.
Any one of them also used up the admission's preparation, so a member that had never been told of a ban could lead after a crash between two. That was read, and not staged.

**Decision.** `LogCommand.StartLife` holds the steps as encoded commands. `FirstCommands` alone knows their order: move the streams, start the rules, mark the guess, start the era, revoke.
`Interpreter` applies them in turn, and waits out an opening that pauses. No snapshot falls inside a command, so the steps that are left are in none.

A leader logs it only when a life is due: its machine is restored or has yet to hear of the era, or no command has been logged since an admission was forced. Every other leader logs separate entries as before, so a rolling upgrade never meets the new command.
Old entries replay as they did, and no rules version is involved, because an old backup starts its life under old rules.

| Other option, judged by reading | Why not |
| --- | --- |
| Log the guess after the era | The opening would lack the mark of a guessed date, and could end a day. note-3 and the crash between entries would remain |
| Have `RecordParts.onTime` notice a new life | That changes what rules 7 write, and a backup of 0.7.0 starts under those |
| New fields in `StartEra` | A node of 0.7.0 would pass over them and diverge, where an unknown command stops it |
| A record with a field for each step | `Interpreter` would repeat what each command does, and the bus's first holds and a young group's founding would need fields too |

**Cost.** Nodes of 0.7.0 cannot apply the entry. So a group that loses its majority in the middle of an upgrade must be upgraded before it is forced. A restore already needed one release on all hosts.
An entry has room for 4,096 revocations that the survivor lacks. Any more follow as entries of their own.

**Tests.** `LifeStartTest` forces order management after a day without power, and crashes the group at twelve moments after the election. `LifeStepsTest` has steps wait for an opening that pauses.
