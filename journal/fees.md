# Fees

A model that tried Kestrel as an exchange's own team would found that it could not open: it charged nothing. The rules were fixed beforehand: rates
are set at admission, a fee comes out of the proceeds, and a rebate never exceeds the taker's fee. These decisions were left.

## Rounding

| Option | Verdict |
| --- | --- |
| Up, in the house's favour | A taker chooses the size of a maker's fills. Where a lot is one unit, it could make the maker pay the whole of each |
| To the nearest | The same attack doubles the rate |
| **Down** | Chosen. Fills too small to owe a unit are free, and a least order size ends that |

## The house

| Option | Verdict |
| --- | --- |
| An ordinary account that the operator names | Every fill would write one account's holdings, from every partition, and could need a row that no order had reserved. Setting fees would also need an account first |
| Account 0 in each group | A statement is sorted by account and asset, so the groups' entries would be mixed, and a withdrawal could not say which it meant |
| **An array by asset, shown as account 1000000000 + group** | Chosen. A fill only adds to it. The number is beyond every range, so no login can reach it |

## What a trade carries

The plan was to put the two rates on a trade, as on a result. It has the two amounts instead. With rates, every consumer would repeat the
rounding and the cap, and the ledger could not sum its fees in SQL. Results still carry rates, since matching does not know the assets' units.

## An order's rates in matching

The plan counted each fee class's resting orders, so that a class could be used again. That is a write for each order that comes or goes.
Classes are now never freed: the first 127 pairs get one, and an order with any later pair has an extra row of 64 bytes. A property test runs 800 pairs.

## Older nodes

A matching group of 0.4.0 drops a request that has rates, and a ledger of 0.4.0 would store a trade without its fees. Order management knows a
matching group's rules only from its receipts, and a new venue has none. Asking by a message of the orders stream would have moved every first sequence.
So order management refuses fees if a receipt has shown older rules, and the command asks every group and ledger itself.
