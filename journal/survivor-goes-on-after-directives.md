# A survivor goes on after the directives that it lacks

**Problem.** States, settings, protection and questions about the clock all travel in the orders stream, and are answered in the receipts stream. A survivor of order management that lacked any of them was refused,
which left a restore ([1.23](bug-1.23-survivor-lacks-only-a-halt.md), [admin-3](bug-admin-3-survivor-lacked-only-fees.md)). For the same reason it could not restate its settings ([admin-4](bug-admin-4-lost-fees-stayed-in-oms-2.md)).

**Decision.** Under rules 6, matching's `Dispensables` remembers which of each group's latest 65,536 messages, each way, concern no order and no funds. `force-admission` asks it about the survivor's exact position.
The survivor's first entries then take both streams beyond the lost messages (`GoOnAfter`), and ask matching for every state and setting.

Matching also checks the checksum at the survivor's end. An old leader's log may end in an order that was never committed, under an ID that matching has for a halt. To go on after that would accept an order that no book has.

Only the last option was built. The others were weighed by a model reading the code.

| Option | Verdict |
| --- | --- |
| Send settings by the command alone | A command that dies leaves groups charging different fees |
| Matching keeps only the position of each group's last order | It writes on every block, and cannot check what the survivor has after that position |
| Matching keeps the directives' bytes, and the survivor sends them again | The same proof for more memory, and trimmed receipts would still be missing |
| Skip all receipts up to matching's last | Those after the trim point may tell of a stop that another group's trade has triggered since |
| **Rows only for dispensable messages; skip only trimmed receipts** | An order writes nothing. A range is dispensable if each of its IDs has a row |

**Costs.** Matching looks at the first byte of each block. Its two tables take a few megabytes for each group at most. A question about the venue is now told every instrument's state.
An order's latency was not measured.

**What stays refused.**

- A band, a phase, a cleared book or a bust, as in 0.5.0. Order management shows the first two, and cannot ask for them.
- A directive that shared its block with an order, since they share a receipt.
- Anything while matching has no leader, or either group is under rules 5.
- A survivor of *matching* that lacks any directive but a [question or a setting](bug-admin-3-survivor-lacked-only-fees.md).
