# The layout of rules 5

This is the layout for fees and further kinds of order. It leaves room for applying one log on several threads. Whoever first needs a field adds it at the
place given here, and whoever departs from this page changes it.

- **An order stays 32 bytes** in both machines. One with an expiry, a stop or no price has an extra row.
- **A request keeps its bytes.** New fields go in a prefix.

One rule keeps partitions possible: while it applies a request or a result, a rule writes only its own account's or instrument's rows, and its output.
It may read settings. Anything else is a barrier.

## Measurements

On an idle 32-core AMD EPYC, with 4 million resting orders: `exchange/oms/bench steady 4 1 300 300 cold300 75 38 19`, and
`kestrel bench-book --resting 4000000 --requests 5000000 --block N`. The wide build only doubled the two records' size. Three runs each, by turns.

| | Orders of 32 bytes | Of 64 bytes |
| --- | --- | --- |
| Seconds that the host withheld | 0.01, 0.06, 0.02 | 0.01, 0.01, **4.64** |
| Order management, ns a request, in entries of 300 | 431, 479, 460 | 622, 439, 723 |
| The same, cold | 524, 557, 601 | 613, 541, 755 |
| In entries of 75, as each of 4 partitions would get | 469, 483, 495 | 611, 498, 794 |
| Of 38, as each of 8 | 529, 528, 576 | 699, 534, 804 |
| Of 19, as each of 16 | 637, 670, 805 | 815, 754, 1,030 |
| Matching, million requests/s, in blocks of 256 | 4.78, 3.75, 4.39 | 4.29, 4.32, 2.84 |
| Of 32, as each of 8 | 4.50, 3.77, 4.19 | 4.03, 4.03, 2.76 |
| Of 16, as each of 16 | 3.83, 3.63, 3.83 | 3.38, 3.66, 2.47 |

We expected wide orders to be clearly slower. These runs cannot tell them apart, so memory decides. Short entries stand in for partitions:
they repeat each entry's fixed work, which partitions would not, and leave out the merge. Neither the merge nor crossing cores was measured.

## Partitions

Rules 5 have none. They were [built for order management and taken out again](partitions.md), in a way that needs no tables of their own and moves no state. All that they
would add to the layout is a list of free orders, totals, pages and amends for each partition. They would also change two rules: an answer would enter its resend
window with the receipt, and a result's cause would be looked up without a write. Once rules 5 are released, that needs rules 6.

## An order

Bytes and lines are counted from the layouts, and leave out indexes.

| Option | Order management: bytes, lines | Matching: bytes, lines | 20 million plain orders, in each replica |
| --- | --- | --- | --- |
| Every field in the record | 64, 1 | 64, 1 | 1,280 MB. Every order must move before any feature works |
| One more word | 40, 1.5 | 40, 1.5 | 800 MB. The same, and a stop still does not fit |
| **Spare bits, and an extra row** | 32, 1; with the row 80, 3 | 32, 1; with the row 96, 2 | 640 MB. Old records are valid as they are |

A model's review called both records full. Their words are, but these bits are zero in every order.

| Order management | Holds |
| --- | --- |
| `OpenOrders.BITS`, bit 25 | Post-only |
| Bits 26 and 27 | The self-trade rule; 0 is today's. `MatchingLink` puts both into each amend, so matching stores neither |
| Bit 31 | It has an extra row: 4 words at the row of its totals, as `Amends` keeps its changes. They are the expiry, the stop price, the cash left, and the options |
| `Accounts.FLAGS`, bits 16 to 31 | The account's fee schedule; 0 is the default. Every request reads that line already |

An order here needs no fee class, since each fill brings its rates. Its size in `Capacities` rises from 304 to 336 bytes.

| Matching | Holds |
| --- | --- |
| `Orders.SIDE`, bits 0 to 21 | The side, as today, with room for two books for each instrument |
| Bits 22 to 28 | The fee class; 0 is no fee. It is a row of a table of maker's rate, taker's rate and resting orders. A new pair of rates takes the lowest row with no orders. If all 127 are taken, the order gets an extra row |
| Bit 29 | It has an extra row. `QUANTITY` is minus that row, as for a wide order, in a pool of 8 words |
| The extra row | The request; the open lots; the expiry; the sequence; the two rates; the order and its place in the heap of expiries; a stop's limit price or cash; a stop's head and options |

A waiting stop is an order in a second, hidden book, whose key in `Books` is (instrument, 1), sorted by stop price. So cancels find it as they find any other.
Orders expire before the first entry whose time has reached theirs: by order-management group, each with a sequence as a pull has, and then by expiry and sequence.
`WORST_BYTES_PER_ORDER` rises from 640 to 768.

### Fees

A rate counts millionths. The request to matching carries rates and not a class, so that groups need not agree on any table.
The taker's side posts its fee less the maker's rebate to the house, and the maker's side its fee if that is positive. So no posting to the house is negative,
whichever group holds the maker. Each group has a house account, which fills only add to. The arithmetic belongs in `Postings`.

## On the wire

A request is not framed, so fields cannot be added at its end. Bit 6 of its head is taken in an amend and ignored elsewhere, so old logs may have it set.
Action 6 is free, and malformed in every release. So a **prefix** is one byte with 6 in its low three bits, then a varint for each of its other bits that is set, in this
table's order. The request follows as it is today, and `Directive.PROTECTED` stays in the request's own head. The generator of codecs must learn prefixes.

| Bit | Field | Usual bytes | In a resend's hash |
| --- | --- | --- | --- |
| 7 | Two varints: the maker's rate, in zigzag, and the taker's. Only order management may set it | 4 | No |
| 3 | The deadline, in Unix ms | 6 | No |
| 4 | Options: bits 0 and 1 are the self-trade rule. Bit 2 says that there is no price, and that a buy's price field holds its cash | 1 | Yes |
| 5 | The expiry, in Unix ms | 6 | Yes |
| 6 | The stop price | 3 | Yes |

A request is 17 bytes of log today. A deadline adds 7, and fees add 5 on the way to matching, or 4 beside a deadline. Both will be usual, so `FlatRequest` must read them,
and `FlatResult` the rates. They may decline the rest. Before rules 5 a prefix stays malformed. None goes to a matching group that has not started them, and fees,
stops and expiries are refused until every group has.

| Message | Addition. Fields are `ADDED`, so zero costs nothing | Bytes |
| --- | --- | --- |
| `Result`, a fill | The maker's rate at 13, in zigzag, and the taker's at 14 | 4 |
| `Result`, a cancel | The reason at 15; 0 if its trader asked | 1 |
| `Result`'s head | Bit 5 is a third bit of the kind. A reduction can take no new field, since its length tells it from an amend | 0 |
| `Addressees` | Bit 6 of the head: no request of the account caused it. A stop may be triggered by another group's request | 0 |
| `Result`, such a fill or cancel | A lag for `group` at 16, as for the maker's. It must come [last](bug-old-readers-misread-indirect-results.md) | 1 to 3 |
| `Trade` | The same two rates at 13 and 14 | 4 |
| `Report` | A fill's fee at 25, in zigzag, and its asset at 26; a cancel's reason at 27. Kinds 12 to 15 are free | about 4; 1 |
