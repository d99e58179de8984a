# O24: a balance overflowed in silence

**Problem.** A fill that takes a balance past 2^63 - 1 leaves it negative. There was no alarm.
A model found it while it showed that [no log overdraws](postings.md#can-a-log-make-a-balance-negative). It needs supply caps that add up to
too much, [as 0.4.0 could leave them](bug-m3-old-file-leaves-a-group-out.md), or a loss that undid one side of a fill.

Only the last option was built.

| Option | Verdict |
| --- | --- |
| Throw | Every replica would stop at that entry, at every start |
| Refuse the credit, or stop at the limit | The other side has paid, so units would vanish, and old logs would replay differently |
| Balances of 128 bits | It changes the layout, every reply and the ledgers' tables, for a state that sound caps exclude |
| Store a count, as for stray results | Only rules 5 could, so an earlier overflow would stay silent |
| **Count the negative balances outside the stored state** | No byte or digest changes. It is counted again after a snapshot is loaded, and ends by itself once the excess is withdrawn |

The count is behind the branch that already looked for an overdraft, which now also tests the old balance's sign. Loading a snapshot reads each holding once more. Neither was timed.

**A wrong guess.** The sums in `verify` wrap too, so we took it to pass, and 2ad3dfc4 added up the deposits exactly. That could never fire, and was taken out.
Deposits pass 2^63 - 1 only if the caps do, and `PlacementCheck` fails on that first. If the deposits fit, balances that add up to more differ from them
even in wrapped sums, unless by an exact multiple of 2^64. So `verify` already failed for both causes.

**Tests.** The alarm's test in `OverdraftTest` was seen to fail first. `PlacementCheckTest` and `FundsCheckTest` pin the two failures of `verify`.

That left the balance reading 2^64 too low. One that passed 2^64 was positive again, and the alarm ended.

## Keeping it exactly

Only the last option was built.

| Option | Verdict |
| --- | --- |
| Refuse deposits and orders while the caps add up to too much | No group knows the others' caps. The excess may be deposited already, and resting orders still fill. A recovery overflows with sound caps |
| Refuse at admission an order whose proceeds might not fit | A sell has no highest price |
| Read the word as unsigned | Three groups with whole caps pass 2^64 |
| Report 2^63 - 1, and the excess in a new field | Clients and gateways of 0.4.0 would drop the field, and tell a wrong balance |
| **Count further carries in a side table, and refuse to list what does not fit** | Every interface already passes on a failed query. The error has the exact figure |

The sign bit counts as one carry of 2^63, so a word that rules 4 wrapped is right as it stands, and nothing is migrated. `Overflows` has a row only from 2^64 up,
and only under rules 5. It is reached from the branch that was there. Freezing has one more test of a sign, which was not timed. The table has no capacity of its own, as each row takes 2^64 units.

Under rules 5 an order or a withdrawal may take up to 2^63 - 1 of such a balance. Rules 4 decide as before; only the query's answer changed.

**The same mistake elsewhere.** An opening added available and frozen in 64 bits, which wraps even if each fits. Under rules 5 it writes such a holding in
parts. Statements summed in 64 bits too. They now sum exactly, read an old wrapped opening as unsigned, and split a correction that is too large for one entry.

**Cost.** Until the excess is withdrawn, a list of balances that includes the holding fails, and so does that trader's snapshot.

**Tests.** `OverdraftTest` takes a balance to four times the limit, across the upgrade and a snapshot, and withdraws every unit. It and `DailyStatementTest` have the openings.

**What cannot be mended.** A word that passed 2^64 under rules 4 has lost its carry, and those rules must replay to the same state. `verify` fails on its cause, and a statement,
which sums the trades, still has the right figure unless an opening has followed. The totals that `verify` compares wrap, as before.
