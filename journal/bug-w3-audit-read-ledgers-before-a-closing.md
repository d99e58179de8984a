# W3: the audit read the ledgers before its own statement added to them

Found by a model that ran the audit after [L4](bug-l4-todays-balances.md)'s fix. The fault was the audit's, and the product was right.

**How it showed.** `audit/run --kafka ... --groups 2 --rate 2000 --seed 5102` said that `ledger-1` lacked change 22,066, the first of three.

**Cause.** Since L4, today's statement has each group write a closing. The audit copied the ledgers, then printed that statement, and compared
its copies with a tail that had gone on to read the closing. The three rows bore the statement's time, and the ledger's database held them all.

**Fix.** The audit prints its statements first, lets the streams drain as at a checkpoint, and then copies the ledgers. The comparison is unchanged, and now covers the closing.

**Test.** The audit itself, which plants a ledger that lacks a change.

**The same mistake on the built-in bus.** That fix missed the bus nodes' copies, which were read only at checkpoints. A model's run with `--cuts --seed 2` said that `bus-1-a`
lacked change 332, a closing written after the last checkpoint. A statement asks for one only if a trade follows the last change, so earlier runs could pass.
The audit now also reads from every node what its statements have added.
