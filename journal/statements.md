# Statements: order, and the end of a day

## The problem

0.2.0 sorted entries by their published times, and guessed which side of a step in those was wrong. On real clusters:

- With the bus or the ledgers away over midnight, a day closed at 1000.00 when the balance was 100.00.
- With matching's clocks 20 to 300 ms behind, a buy came before its deposit, 7 times in 7.
- Clocks that fell back for a few deposits rewrote days that had been printed.

## Order

Each change already named the last trade before it, so one group's record has always held the exact order. What it lacked,
with several groups, is the place of a fill that the taker's group publishes and the maker's group also settles. Only the
chosen option was built.

| Option | Outcome |
| --- | --- |
| The maker's group publishes the trade too | Every consumer would settle it twice |
| A mark after each batch of results | No state, but thousands of rows a second even with one matching group |
| **A mark only when something else comes next** | Built. None with one order-management group, and one for each change with one matching group. With several of each, one for each switch between matching groups |

A new tag would have stopped 0.2.0's consumers, and a `SettledThrough` outside an opening would have made them skip trades.
So a mark is a later field on an `Operated`, which is text for people.

Old records of several groups have no marks, and there a maker's fill is placed by time and funds. The first version let one
entry that was dated ahead pull later fills past the group's own trades: 11 of 40 seeded runs showed a negative balance.
Keeping to the order of results left none of 40, but that is no proof, and the record cannot give one.

## The end of a day

A day must be a cut that later messages cannot move. The record alone cannot give a good one. Clocks that jump two days
ahead for an hour look exactly like a quiet weekend followed by clocks that fall back, and in the second case somebody has
printed those days.

| Rule | Fails when |
| --- | --- |
| Move the side of a step that has fewer minutes (0.2.0) | More entries come, and the other side has fewer |
| Cut before the first entry dated after midnight | One entry dated a year ahead ends a year of days. A quiet day is never proved |
| The same, and the group writes its time every minute | The same wrong clock. An idle cluster's backup is soon behind its streams |
| Ask order management how far its streams go | Nothing is written, so clocks that then fall back put an entry into the printed day |
| **The first cut, and the first reader has the group write a closing** | Built. Fails only if the reader's clock and the group's are ahead together |

A closing is a time on which two clocks agreed, so an earlier entry that is dated well beyond it ends no day. It also proves
that the changes stream is posted, and says how far the group had settled, which shows whether the other groups' trades are
all there. A reader asks for one even if a later entry already proves the day: otherwise a closing under clocks that had
all fallen back could overrule that entry.

The cost is that a read key causes a write, bounded at one a second, and that each pair of another group and a matching
group needs its own pass over the trades. One shared pass would have to queue without bound while a group is idle in one
matching group.

## References in CSV

`-X` and `'-X` printed alike, and control characters became `?`. Quoting was our first thought for `;=1+1;`, but where
semicolons separate cells the quote is in the middle of a cell and means nothing. `="1-1-20"` keeps a date away, but is
itself a formula. So the apostrophe became reversible, and the few dangerous characters are percent-encoded. Guarding only
trade IDs small enough to be dates would have broken programs on a new venue's first day and never again, so all have it.
We had no spreadsheet to try: the rules come from how they are known to read cells.
