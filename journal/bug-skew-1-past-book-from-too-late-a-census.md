# skew-1: a past book was wrong while matching's clock was ahead

Found by a model that followed the lead of [skew-2](bug-skew-2-gaps-went-by-the-wrong-clock.md). It was shown on the real state machines in one process, and not on a cluster.

**How it showed.** With matching's clock 30 ms ahead of order management's, the book of a time just after a seal had orders and fills that were dated later.

**Cause.** A census counted as holding from its own time, or from the last receipt or result in its part. But it begins a part, so those that it includes are in the part before.

**Fix.** `PastBook` looks at the instrument's rows before the census, and takes an earlier census if one is dated after the time. It ignores a row that is later than what follows it, or a clock that had jumped and returned would spoil later books.

| Option that lost | Why |
| --- | --- |
| Have order management date the census by matching's clock | It would not mend what 0.5.0 has recorded, and its estimate of that clock can be too low |
| Go by the latest time in the earlier parts' names | Those leave out receipts, and one jump would bar every later census |
| Look back until the matching group's last result, however far | A book of a quiet group would read years of parts. It stops after 24 that have no later result |

What is left needs a skew that no row beside the census shows, and is listed with skew-2.

**Cost.** `book --at` reads one more part of each group, and up to 24 for a quiet matching group.

**Tests.** `RequestRecordTest.doesSoWhileMatchingsClockIsBehindOrAhead` failed for both clocks that are ahead. It has also passed once with 22 other skews from -900 to 2,000 ms.
`RecordGapsTest.aCensusHoldsAfterMatchingsClockHasJumpedAheadAndReturned` guards the exception.
