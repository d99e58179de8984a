# admission-1: after a deposed leader was forced, a trader got its fill twice

Found by the model that looked into [anvil-4](bug-anvil-4-second-admission-lost-reports.md), while it looked for ways to wrong books after a forced admission, and shown on 0.7.0. Order management's leader was cut off with two refusals that were
never committed. The others elected, and in a bus outage the trader got a fill as report 2, from an account of another group. They lost their disks, and the former leader was forced. Its reports 2 and 3 were the refusals.
The trader resumed after 2, and got a refusal and then the same fill as report 4, with no word of a loss.

**Cause.** A trader that holds no more reports than the survivor is taken to hold the survivor's. That is so only if the survivor's log is a prefix of what was committed.

**Fix.** A record of requests marks each leader's first entry. If it has the mark of a leader that is later than the survivor's last, before the survivor's stream ends, the logs have forked. The command says so and tells that member,
and the entry that starts its life makes every account's report numbers leap. Each trader then gets `reports_lost` and a snapshot.

| Option | Why not |
| --- | --- |
| Refuse such a survivor | A restore loses more |
| Trust only the reports that the survivor knew to be committed | After a restart it knows little, so nearly every admission would lose reports |
| Leap whenever any witness has seen a later term | A survivor that was merely down during an election would lose them too |

My first script had both traders in one group. That is refused, since the survivor lacks the seller's order.

**Cost.** After such a fork, traders whose reports were the same on both sides are told of a loss too.

**Left.** The fork goes unseen if no ledger had recorded the later leader's first entry, or if the survivor's replaced entries hold no request and no result, but only a transfer that is reported.

**Test.** `ForkedSurvivorTest`.
