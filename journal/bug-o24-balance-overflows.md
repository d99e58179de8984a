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

**Open.** The balance itself still reads 2^64 too low, which `OverdraftTest` expects to fail. One that passes 2^64 is positive again: the alarm then ends, and only `verify` fails.
