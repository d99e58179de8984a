# Nodes older than the previous release

**Problem.** Only 0.6.0 must run beside this release, yet commands, gateways and nodes still had a second way to do many things, for a group whose rules were older.
A model's review counted about 600 such lines, in 69 files outside the state machines. Each was a case that every later change had to reason about.

**Why they could not simply go.** A group that comes from 0.5.0 or earlier kept its old rules until every member and reader had answered the survey. With one
ledger down, that could last for days, and meanwhile this release's commands met rules 5.

| Option | Outcome |
| --- | --- |
| Raise `Rules.BASELINE` to 6 | Unsafe. A leader below the baseline starts the *newest* rules unasked, which would stop the 0.6.0 members of a group that had yet to finish its last upgrade |
| Have the survey count a silent node as knowing rules 6 | The leader would serve under the old rules until its first poll, so every fallback would still be reachable |
| Have each caller wait for rules 6 | As many checks as before, with another outcome |
| **Refuse older nodes, and start rules 6 before a new leader's first other entry** | Chosen. One place decides, and no caller can meet older rules on a group that serves |

A node that a restore starts only to ask it keeps its rules, as before.

**What is refused, and where.** A node shows the rules that it knows in its hello, so one of 0.5.0 is refused there. A server shows nothing in the handshake. So a
command or gateway that dials one of 0.5.0 knows it by a status or a venue that lacks the fields of 0.6.0 (`OldRelease`). A replica cannot tell an old peer that it has dialled, since
their greetings are alike. That peer can neither lead nor publish, and stops at the entry that starts rules 6.

**A wrong guess.** The plan was to refuse 0.5.0's commands in the handshake too. Their hello offers version 3 with an admin key, which is exactly what the manual tells
users' own clients to send. Refusing it would break those for no gain, and no code serves such commands specially. For the same reason `OldCallers` stays: a read key may offer version 2, and only
the missing guard shows that a registration comes from 0.3.0.

**What went.** The second ways of `Broadcast`, `GroupListings`, `Newcomers`, `GroupClaims`, `OmsClient`, `KeyClaim`, `GuestCommits`, `RollSurvey`, `RecordedRequests` and `OwnKeys`. The state machines keep rules 1 to 5, since old logs must replay.

**A guard that was dropped by mistake.** `add-feed` and `rotate secret add` had refused beside 0.4.0 through the check of the rules. A model that read the changed tests noticed, and they now refuse by the nodes' status.

**A gain that was not planned.** A forced admission under rules 5 could not log a broker's claim ([attic-7](bug-attic-7-younger-group-lacks-a-claim.md)). Now rules 6 always start first.
