# Money rules, postings and overdrafts

A model's review found the money rules mixed with slots, hints and addresses, a fill's arithmetic written once for settlement and again
for statements, and no check when funds move.

## Rules and look-ups

`OrderDesk`, `AmendDesk`, `Collateral` and `Settlement` now speak of an order and an account. `OrderCursor` and `AccountCursor` know where
those are stored, and `RequestNumbers` and `ResultReader` move them. An object for each order would read as well, but it is free only while
the compiler inlines every use, so it was not built. A cursor stores two numbers and no reference.

`Postings.setToFill` turns one side of a fill into postings, which settlement applies and statements list. A fee is a further posting there.
Its two callers will have to pass the rates, and the house's side needs [a place](layout-of-rules-5.md#fees). The checkers keep their own arithmetic.

`exchange/oms/bench W 0 2 300 300 cold300` ran by turns on 01d69268 and on this change, on an idle 32-core AMD EPYC. Cells are ns a request, warm / cold.

| Run | `burst` | `steady` | `quoting` | Mean | Seconds that the host withheld |
| --- | --- | --- | --- | --- | --- |
| Before | 460 / 566 | 425 / 538 | 800 / 977 | 628 | 0.05 |
| After | 450 / 533 | 444 / 539 | 814 / 944 | 621 | 0.02 |
| Before | 452 / 537 | 427 / 540 | 868 / 947 | 629 | 0.01 |
| After | 469 / 565 | 458 / 534 | 801 / 937 | 627 | 0.03 |
| Before | 458 / 578 | 448 / 551 | 992 / 1,005 | 672 | 0.02 |
| After | 467 / 554 | 488 / 555 | 892 / 993 | 658 | 0.08 |
| Before | 468 / 622 | 488 / 634 | 1,052 / 1,089 | 726 | 0.02 |
| After | 481 / 633 | 441 / 527 | 873 / 1,061 | 669 | 0.18 |
| Before | 451 / 603 | 439 / 618 | 837 / 1,018 | 661 | 0.06 |
| After | 471 / 589 | 439 / 599 | 933 / 986 | 670 | 0.04 |

The medians are 661 before and 658 after. Warm `burst` alone is 2% slower, 458 against 469, and cold `burst` 2% faster. Every digest
was the same, and both allocate 5 to 8 bytes a request. Forty histories of random results, eight for each version of the rules, also gave the same digests and streams.

**A wrong guess.** The postings were first kept in two arrays, which we took to be free. Six runs gave 661 against 656 overall, but warm `burst`
spent 145 to 157 ns on results, against 134 to 151 before. With fields it is 137 to 146, against 134 to 141.
That version is 66fe4a67.

## Can a log make a balance negative?

An entry that throws stops every replica at every start, so a check may throw only at what no log can cause.

**No log overdraws.** A holding's frozen amount always equals what its orders hold, by induction over the group's own entries:

- Freezing and withdrawing test the balance first, and freezing has always refused to overflow.
- A result moves funds only if it fits the group's own record of the order: instrument, side, lots, price, and for an amend the total. Otherwise it is counted as stray.
- What is freed is the fall in what the order holds. No result raises that, and a filled lot was held at no less than it costs, since an instrument's factors never change.

None of this trusts matching or another group. A lossy restore or a forced admission leaves a group with an earlier state of its own, and results
that may not fit it. The first two rules' uncounted reduces only leave too much frozen. `OverdraftTest` feeds random results to each version, across an upgrade.

**But a log can overflow.** The supply cap bounds a balance only while the caps add up and both sides of every fill are settled. In 0.4.0, `up` with
an old file raised a cap, and [10 ETH read as -8.4](bug-m3-old-file-leaves-a-group-out.md). A loss that undoes one side of a fill also makes funds from nothing.

| Option | Verdict |
| --- | --- |
| Throw at any negative balance | Such a cluster could never start again. The second test in `OverdraftTest` failed with this |
| Count an overdraft as stray, and go on | Only a mistake in the rules can cause one, and trades would go on being published from wrong balances |
| Throw if a debit leaves less than nothing, before it is written | Chosen. The first test failed without it, and the third without the test of a result's lots |

So an overflow still wrapped. It needs more than 2^63 - 1 units of an asset in one account.
[Its alarm, and keeping it exactly,](bug-o24-balance-overflows.md) came later.
