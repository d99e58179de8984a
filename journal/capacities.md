# Capacities: refusing before memory runs out

One account's one-lot orders ran every matching replica out of memory, at 4.1 million orders under a cap of 1.26 GiB, and
each restart died on the same entry. Order management threw inside apply at 8,388,608 accounts. Except for the division
of memory, only one design of each part below was built, so the comparisons are by reasoning.

## Where the figure comes from

| Option | Why not, or why |
| --- | --- |
| Each node refuses by its own free memory | Replicas would diverge |
| A number in the cluster's file | The file is written on one host, and is wrong after a restore onto smaller ones |
| **The leader asks every member, and logs the least** | Chosen. A silent member counts as what was last logged, so its absence raises nothing |

The first version read only the host's or container's size, at start. A limit on the process's data is a cap too, and can
be set on a running node. With `prlimit --data` at 1.26 GiB on a matching node with a heap of 1 GiB, the capacity fell to
41,940 orders. An account that rested one-lot orders 2^32 ticks apart was refused after 26,213, a bystander was not, and
the node lived (one run).

Matching's memory limits order management's table of orders, because an order leaves that table last. Counting orders for
each matching group would allow more with many groups, at the cost of a counter on every order's path. It was not built.

Rows are costed at their worst, which a client can choose: an order alone on its page, and far from its neighbours' prices.
That is five to ten times the usual. An operator who trusts the traders can say so.

## What is mapped

We assumed that an array maps at most twice what it holds. In fact each mapped 64 MiB once it passed 256 KiB, to get huge pages and
never be copied, and a limit on data counts that. Under 1,200 MiB, matching stood at 1,020 MiB with its orders full and died
of 17,000 watches; order management died of deposits within its capacities.

Budgeting 64 MiB for each of dozens of arrays would leave a small node nothing. So under such a limit arrays grow by a quarter at most, and
without one nothing changes. With every table full, the same nodes now peak at 630 MiB.

Watches were also a table without a capacity, since each made a book. Matching does not know what is listed, and a cap would let
one key deny market data to all. So a watch makes no book: it sets one bit, 125 KB for all instruments, which the first order finds.

## Dividing the memory

Fixed proportions came first (b3df1e5). By arithmetic, they left a host of 8 GiB room for 300,000 holdings while most of its memory
stood empty, and the benchmark's tape has a million. Letting every table take what is free would let one trader's orders
take the room for accounts, for good, because memory is never given back. So tables borrow only for logins and deposits.

## Who is refused

An account gets a row while it holds fewer than are free, which is how some switches share a buffer among ports. It needs
one comparison and no ranking. On its own it refuses four equal accounts at 80%, so a table has a reserve of a quarter, and
then nobody with up to a quarter is refused below the capacity.

An order reserves the holding for its proceeds in its own row's cost. Opening the holding at admission would be exact, but
costs a look-up on every order and shows empty balances. The look-up is made only once the holdings are over 62% full.

## Floods of cancels

A stopped account had 200,000 cancels accepted in 10 s. Refusing them keeps them from matching, but a refusal is a retained
report too, so it does nothing for the retention. That pressure has to come before the log, and is the gateway's.
With both, the same flood for 10 s on a local cluster had 500 cancels accepted and 17,231 refused (one run).

A funded account with no rate limit can still write reports as fast as it can trade, and so shorten everyone's retention.
Only `limits` bounds that.

## Long gaps between open orders

Finding an account's first order after a number walked pages from both ends and tried numbers in step. With many orders on
both sides of a long gap all three are slow, and one key deposed 23 leaders in 40 s.

| Option | Why not, or why |
| --- | --- |
| Return an empty page and a cursor | Clients of 0.1.0 go on from a page's last order |
| A tree or skip list over the pages | More cache misses for every tenth order |
| **File each gap of over 1,024 pages under its roundest number** | Chosen. A look-up tries 53 roundings. Short gaps cost a subtraction, and a growing gap seldom changes its key |
