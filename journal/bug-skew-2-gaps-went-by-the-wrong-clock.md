# skew-2: the times of a gap in the record went by the wrong clock

Found by a model that read `Chain.missingIds`. It was shown on the real state machines in one process.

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

**What that left.** The record did not say what matching's clock read. Where no receipt or result near a gap, a census or a restore showed that the clocks differed, they were taken to agree.

| Case | The second fix |
| --- | --- |
| Lost results are later than their gap | Under rules 6 each cut has the latest time of any receipt or result before it, which ends the gap. An older cut with no receipt beside it ends nothing |
| A census has the effects of later rows, over 24 parts before it | Under rules 6 its end has that group's last time |
| A fast clock puts a time before a restore, and the restored book was given | Under rules 6 a [lossy](bug-spool-1-2-fixes-barred-past-books.md) restore's census holds only from matching's first receipt |
| A slow clock puts a time after a restore, and the old book was given | It is refused if the restored venue has a row of that book by then |

Asking matching for its time at every cut would need no new field, but an idle venue would never be idle, and a backup would have to wait for the answers.

**The third fix: refuse.** Parts of rules 5 lack those times, and nothing can add them. The first fix estimated them from the nearest receipts, which might be another matching group's, and looked through only 24 quiet parts.
Both guesses are deleted. A gap or a lossy restore now concerns every time up to each matching group's first row after it, unless a cut of rules 6 narrows that.

| Case | Now |
| --- | --- |
| Lost results are later than their gap | `HoleTimes` wants a later receipt or result of every matching group that any census has counted |
| A census follows later rows | `PastBook` looks back to that group's last result, however far. Going by the times in the files' names was tried, and failed the test: they leave out receipts |
| A fast clock puts a time before a restore | It is refused until that group's first row after the restore |

Ending every gap only at the first cut of rules 6 would have been ten lines less, but would bar all results from the gap to the upgrade. The price that remains is the quiet hours beside a gap or restore in records of 0.5.0.
A matching group that nobody uses extends them to the upgrade.

**Cost.** Before a gap, results are refused from the last result of each matching group that the account awaits. After a gap that ends within a part, they are refused until that part is sealed, and then through its end.
Order management compares one more word for each result and receipt, which was not measured.

**Tests.** In `RecordGapsTest`, from `aResultOfAFastClock...` on.
