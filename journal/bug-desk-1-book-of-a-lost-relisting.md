# desk-1: `book --at` was wrongly empty after a restore lost a `change-tick`

Found by a model that tested the operator's tools.

**How it showed.** Back up, change the tick, rest two orders and trade. After a lossy restore, the book of that time had no levels, with exit 0.

**Cause.** The command looked for the symbol's earlier holders only among today's listings.

**Fix.** If those have no orders, it asks `PastListings` who had the symbol in that generation, and prints that book in that listing's own ticks. Naming it, as for a retired one, would not do, since it has no name today.

**Cost.** After a restore, an empty past book also reads the outline of the changes.

**Test.** `LostListingsTest`.
