# A restore's day showed a trade without the deposit that paid for it

Found by a model's seeded test of the design for [the cutoff](restore-cutoff.md), and then staged on real processes. The ledger had posted a purchase, but not yet the deposit before it, when everything else was lost.
After the restore, the day was printed with the purchase and a balance of -699, which the account never had. This breaks LED-10.

**Cause.** Trades and changes are published and posted separately. A change names the trades before it, but a trade names no change. The restore kept whatever the ledgers had of each stream.

**Fix.** Unless the group itself was heard, a trade counts only if a change that counts names it. The bus's tails do not suffice, since the group may not have published the deposit either.

**Cost.** The undone trades after the last change are in no statement. A day that began after that change has none.

**Test.** `RestoredOntoEmptyLedgersTest.noTradeIsPrintedWithoutTheDepositThatPaidForIt` holds the changes back with a trigger in the ledger's database. `CutoffPlannerTest` has the rule.
