# Amend: what to freeze, and who subtracts

A FIX replace was a cancel and a new order whose quantity the gateway worked out from the fills that it had seen. When a
fill crossed it, the order filled past its quantity: 14 of 10, in 99 of 100 tries. A replace also froze both orders at
once, so a maker with 1,000 could not requote 600.

## Who knows what has filled

Only matching knows at the moment of the amend, but a resting order there keeps only its open lots.

| Option | Why not, or why |
| --- | --- |
| Matching keeps each order's total | 8 more bytes for each of 20 million resting orders, and old snapshots lack the figure. Not built |
| **Order management sends the total before** | Chosen. An order that is still open has had every earlier reduce and amend in full, so that total less the open lots is what has filled |

The price is that a reduce must now look its order up when it is admitted. The lookahead fetches those lines with the rest.
A reduce that 0.1.0 had sent, and that is still on its way at the upgrade, is not counted until its result comes. An amend
in between left too few lots open, never too many, and its report said how many. We thought that was the end of it, but the
total before stayed too high, so an order amended to 20 had 16, and one amended to 3 was cancelled.

| Option | Why not, or why |
| --- | --- |
| Count the reduces that are on their way at the upgrade | The first rules keep only their numbers, and more state would change their digest |
| Take the first result's shortfall off the totals | Our first fix. Amends admitted before that result still fell short: 6 open of 10 |
| Hold the amend back until the reduce is settled | The account's later requests would overtake it |
| **Refuse amends until those requests are settled** | Chosen |

We had rejected refusing, because a request that rests has no result, so nothing says when all are settled. A cancel of order 0
always has one. The upgrade sends it to each matching group, and amends resume when results reach its sequence. The queue of sent
requests cannot stand in for it, since it also drops entries when it is full. Orders pay nothing: the tests are in an amend, in
the receipt of the group's own requests, and once for each excerpt of results.

The refusal is `rate_limited`, which already stands for an order with too many changes unanswered. A reason of its own would be
a value that released clients cannot decode. The shortfall is still taken off the totals, for amends that the second rules
admitted. A group that goes on from those rules sends no marker, or every rolling upgrade would refuse amends.

## What to freeze

| Option | 10 at 100, amended to 20 at 50 | Why not, or why |
| --- | --- | --- |
| Both versions | 2,000 | The fault that we set out to fix |
| The dearer version | 1,000 | Too little: six fills at 100 and fourteen at 50 cost 1,300 |
| The highest price times the highest total | 2,000 | Safe, and two words an order, but it cannot fall until every amend has its result, which for a busy maker is never |
| **Each lot at the highest price that could fill it** | 1,500 | Chosen. It is the least that covers every order of events |

Only the last was built; the others fail on paper. Each amend on its way is a row, linked from the highest price down, so
one pass gives the sum. An order with none costs a flag test. An order may have 256, which bounds the pass.

- **Reduces have no rows.** A reduce is covered by the version before it, so it only lowers a running total. With rows, the
  bound of 256 would have refused a tape that reduces one order often.
- **A miss needs no handling.** A request misses only after its order has closed, and closing drops the rows.
- **Rows that a newer amend covers could be dropped**, which would all but remove the bound. But a row also gives the report
  its cause, which the queue of sent requests forgets after 262,144, and FIX needs it.

## The average price

Reports carry the total by which the fills beat the order's price. An amend moves that total by the change of price times
the filled lots, so it can now be negative. A separate sum of costs would have added a field to every report.

That total must fit in 64 bits, so an amend is refused if its price times its total does not. We first guarded only sells,
believing that a buy's frozen funds proved it. They cover only the open lots: 10^10 lots filled at 100 ticks, and the last one moved to 10^10 ticks,
overflowed it. Letting the total wrap would keep the cost exact, but every client would have had to change its formula. A buy's funds are
judged first: the other order changed the answer to an amend that was always refused, which the audit caught.

## Cancelling everything

`cancel_all` of instrument 0 goes out as one request for each instrument with an order, since matching has no index by
account. It is accepted at the last receipt. Accepting at the first would keep "accepted" ahead of every cancel, but an
order on a slower group could then fill after the trader had been told.

The first version read up to 5,000 orders and sent a request for each instrument at every repeat and every disconnect, for as
long as a matching group was down. An account now remembers the request through which it is being cancelled.

Passing over those orders had a hole: their cancels might not have reached a slow matching group when the other groups' receipts gave
"accepted", and a trader of another order-management group could still fill them. Cancelling them again would bring back the
cost above, and waiting for the earlier receipts would need a table of waiting answers. So the request goes, as one part that cancels
nothing, to each such group, and its receipt follows theirs. Finding those groups reads at most 64 orders; beyond that every busy group is waited for.

A second logon used to replace cancel-on-disconnect with its own choice.

| Option | Why not, or why |
| --- | --- |
| Cancel as the second logon arrives | Someone who only looks would find nothing to look at |
| Keep it armed for the whole account | Cancels orders that a later session meant to leave |
| **Keep it armed for the orders that it covered** | Chosen. Every session now holds its gateway's lease, since a gateway cannot tell which have inherited it |

## What the tests catch

`OmsModelTest` keeps each order's reduces and amends in a plain queue, freezes lot by lot in unbounded numbers, and works out
an amended order's open lots without reading the result. It failed on each of six bugs planted by editing the source:
reduces left out of the total before, the average not moved, the newest amend answered first, versions not sorted by price,
a fill not counted in what stays frozen, and the quote's factor left out.
