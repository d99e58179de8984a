# Matching owns the states, and order management asks through its orders stream

**Problem.** Only order management knew of a halt or of cancel-on-disconnect, but matching makes the trades. That caused
[X8](bug-x8-trade-after-halt.md) and [X9](bug-x9-lost-groups-quotes-are-hit.md). Auctions and bands will need the same path.

Only the last option was built. The others were rejected by reasoning, so they have no figures.

| Option | Verdict |
| --- | --- |
| `halt` only waits until order management's queues are empty | It fixes X8, and is what happens under rules 4. But a group that misses the halt trades on, and matching could never change a state by itself |
| The command calls matching directly | It overtakes a backlog. But a program that resumes through `OmsClient` would open nothing, and a halt from before the upgrade would need an operator to repeat it |
| Order management's leader calls matching, and polls it | A second channel with its own retries, and no order between a resume and the orders behind it |
| **A directive in the orders stream, a notice in the receipts stream** | Both streams are already fenced, ordered, exactly-once and independent of the bus. A matching group of 0.4.0 passes over a directive as it does over any message that it cannot read, so groups may start rules 5 in any order |

**Versions.** A state's version is a sequence, so it also rises across a restore. An easing is dropped if another group has made any
change that the sender had not seen. A restriction is dropped only if that change was an easing, and [it is a copy](bug-o26-old-resume-beats-later-halt.md). A plain compare-and-set was the first
idea, but with two groups that queue `cancel-only` and then `halt` during an outage, it drops the halt. Always applying a halt was the
second, but then a group that returns hours later halts a venue that has been resumed.
A resume is an easing [even where the books are open](bug-o25-quiet-group-misses-a-state.md#two-more-cases).

**A halt has two steps.** With one, the first group's directive cancels the other groups' orders that are on their way, in every
ordinary halt. A record of requests and results cannot explain those cancels, and an amend would cost its order. So the command first
closes admission everywhere and lets the queues drain for up to 5 s. If it dies between the steps, admission is closed while the books
are open, and it has not reported success.

**No greeting.** A directive that asks for all states when a stream opens would fill a new group's cache. It would also take sequence 1
in every new cluster, and make every upgrade write to the orders streams, which a restore counts as lost data. Instead `setup` gives a
new group its admission, and matching repeats a state to any group whose order it has had to bar. That left out a group which sends nothing, so
matching's leader also [logs that it has met one](bug-o25-quiet-group-misses-a-state.md).

**A cost that we had not foreseen.** Directives and notices take IDs in the orders and receipts streams. So a survivor of order management that
lacks only a halt, or a cancel-on-disconnect logon to an account with an older order, is now refused a forced admission, and only a restore is left.
A model that tested the recovery guide found both, with `orders-1-1: IDs 2 to 2, which matching-1 has received`; a stopped account and plain logons were still admitted.
Since rules 6, it [goes on after them](survivor-goes-on-after-directives.md).

**For later states.** `Matcher.enter` is the one place that asks `BookStates`. A change that matching makes by itself needs only a
sequence and the same notice, which reaches `TradingStates.onNotice` in every group that matching has heard from. A pull's results
follow a `Notice.Pulled` that gives their sequence.
