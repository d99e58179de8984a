# A late copy of `resume` reopened a halted venue

Found by two models that tested real processes under packet loss. A client's link went silent with a `resume` in it. The client sent it again on a
new link, was answered, and exited. `kestrel halt` succeeded. TCP then retransmitted the first copy, and the venue opened, 11 and 24 s after the halt.

**Cause.** Calls were only idempotent. That says nothing about their order, and a leader logged every copy that reached it. The same held for every
setting, and for registering and retiring consumers.

**First fix.** There are two parts.

- *A condition, under rules 4.* A change carries the audit trail's next number, which its sender read first. The group remembers its last 4,096 changes
  (`RecentChanges`). Among those since that number, the same call gives its first answer again, and another value of the same setting refuses the call. If
  some are forgotten, it is refused too. The bus does the like for consumers (`Registrations`).
- *For calls without one, in the node* (`LateCopies`). Such a setting closes its link if another link has sent the same setting since this link began to watch. So does any command on a link
  that has outlived the node's lead. A caller that still waits comes again; one that has finished does not. A repeat on a sound link is not logged, since its original is answered there.
  This also covers the bus's copy of its consumers, and every setting and FIX save until rules 4 start.

**Wrong first.** The node closed a link that had been silent for a second. That missed a copy which was less late, and a call that took over a second to arrive never got through.
It then closed a link for any setting of the same kind. A model that tested this kept an old client's `limits` out for 30 s with a job that set other accounts' limits.

| Other options | Why not |
| --- | --- |
| The leader's term in each call | One of the two finds reached the same leader in the same term |
| Closing links with a reset | Packets already on their way still arrive |
| A table of call IDs | An abandoned call was never seen, so its copy is new |
| Refusing after *any* change | Deposits would refuse halts |
| A table by setting | It grows with the accounts, and would need a capacity |

**Tests.** `LateCallsTest`, `BusSharesTest.aLateCopyNeitherRetiresNorRevivesAConsumer`, and `LateCopyTest` for clients without the condition.
The simulator missed this because its operator never changed a setting twice. Now its random seeds keep raising a limit, deliver what closed links held up to 4 s late,
and check `LAST_SETTING_STANDS`. They catch the planted bug `LATE_CHANGE_TAKES_EFFECT`, which leaves the condition out.

**Cost.** One more query for each change or registration, 160 KB of state, and a reconnect after a leader's pause. Of two conflicting changes at
the same moment, one may be refused. An order's path is unchanged.

**What that left.** An older client that is still waiting sends its call again on a new link. If the first copy had been applied and only its
answer was lost, it is applied twice, and undoes what another operator did in between. Compare two runs. In one, `resume` is applied, its answer is lost, `halt` is applied,
and the client resends. In the other, the answer arrives, the client exits, `halt` is applied, and the operator runs `resume` anew. The new leader sees the same log, the same key, a new link,
the same call number (each process starts afresh) and the same bytes. It must do nothing in the first and resume in the second.

**Second fix.** So a leader now keeps a setting, registration or retirement out of the log unless it has a condition. Transfers have keys, and revocations and listings only add, so they need none.
Conditions count only from rules 4, which now start without waiting for an absent member, since no release that lacks them can join. What is set in the moment before they start, once in a cluster's life, is still unprotected.

`RecentSettings` is gone, and so is all that `LateCopies` knew of settings. The rest of that class could not go: until rules 5 start, a bus leader of 0.4.0 sends its list of consumers with no condition.

`LateCallsTest.aSettingWithoutAConditionIsKeptOutOfTheLog` and `BusSharesTest.aRegistrationOrRetirementWithout...` were seen to fail without the refusals. They replace a test that
asked for two identical calls to be told apart. `LateCopyTest` now sends conditions, and a late `resume` must lose even if its caller still waits.
