# X9: a cancel-on-disconnect quote filled 20 s after its connection closed

Found by a model that stopped the maker's order-management group, and traded through another.

**Cause.** Only the maker's group knew which orders to cancel.

**Fix.** Matching cancels them after 15 s of that group's silence. The options that lost were not built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which orders? | A spare bit in the forwarded request, kept in a spare bit of the order's record. An order never loses its cover, so nothing is ever withdrawn. Orders that a login finds get one directive | Arming and disarming an account at each login: logins alone would fill the queue for a matching group that is down. A number for each account: a cache miss for each order |
| What is a sign of life? | Any fence or append. An idle publisher already probes ten times a second | Renewals in the orders stream: they wait behind a backlog, and a cluster would never be at rest for a backup or a restore without loss |
| Whose time? | The leader's monotonic clock, put into the entry and capped at 1 s. One entry is outstanding at a time, so a stalled log gathers none | The log's time, which can stand still or leap |
| In what order? | By instrument, side and priority, as batches of ordinary cancels | By record number: simpler, but no reference could predict it, and it would fix the memory's layout for good |

A pull reads every resting order of the matching group, in slices like a sweep. It has not been timed on a large book.

**Left.** A group that still calls but cannot commit is not silent.

**Tests.** `PulledOrdersTest`, `SilentGroupTest`, a property in `MatchingPropertiesTest`, and every fifteenth seed of the simulator.
With a pull that finds nothing, four cases of `PulledOrdersTest` failed.
