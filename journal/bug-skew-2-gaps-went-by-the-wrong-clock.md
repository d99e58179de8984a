# skew-2: the times of a gap in the record went by the wrong clock

Found by a model that read `Chain.missingIds`. It was shown on the real state machines in one process. **One case is open.**

**How it showed.** Beside a part that every ledger had lost, a range of times passed for whole although it lacked rows.

| The gap was taken to | Which is wrong if | Now (`HoleTimes`) |
| --- | --- | --- |
| Have no request before the last part's latest time | That is a result's, from a clock that is ahead | A request or a cut must be later than the range |
| Have no result before those of the last part | That part had none of some matching group, as in an outage of the bus | Each group in which the account has had an order or a request since the last census must have a later result |
| Have no result after the next part's cut | Matching's clock is ahead | The gap is lengthened by the most that a receipt beside it follows its request, among 1,024 rows of each side |

| Option that lost | Why |
| --- | --- |
| Want a later result of every matching group | A group that never trades would bar all results before a gap, for every account |
| End the gap at each group's first result behind it | The retention leaves a gap too, so a quiet group would bar times that are kept |

**Open.** The record does not say what matching's clock read at a cut. So where no receipt or result near a gap, a census or a restore shows that the clocks differ, they are taken to agree.
A question about a time within that difference can then lack lost results, or get the book of another moment. A proof needs that time in every cut, which changes the stream's and the files' format.

**Cost.** Before a gap, results are refused from the last result of each matching group that the account awaits. A question for results from a time reads one more page.

**Tests.** Four in `RecordGapsTest`, from `aResultOfAFastClock...` on. The first three failed before the fix, and the last expects the open case to fail.
