# dial-6: after `set-time`, `book --at` printed a book that never existed

Found on real processes by a model that tested the back office under wrong clocks.

**How it showed.** Under a date that was ahead, one order was cancelled and another placed. For a time after `set-time`, the past book had the first and lacked the second.

**Cause.** `PastBook` judged each row by its own time, so rows that were dated ahead counted as still to come.

**Fix.** From rules 8, `set-time` cuts the record and marks that cut. For a later time all rows before it count, from the last census before it (`DateSettings`). In older records, a cut that is dated before the previous one serves as the mark.
Where there is no mark, a book that would have a row but not an earlier one is refused (`CountedRows`).

`requests --results --to` took a part that was dated ahead as proof that all results had come. It now counts only parts after the mark.

**A wrong first try.** That guard went by the order of reading. A part's rows are sorted by account, so it refused right books. It now goes by sequences and result IDs.

**A bug in the fix.** A model that tested it ran `set-time` on clocks that were an hour slow, and again once they were mended. The first mark then gave every time of that hour the book of its end (sundial-1).
The record does not show how far the date ran between two marks, so a time that may have been skipped is refused (`DateSettings.mayHaveSkipped`). A time that the date has really passed twice gets the later book.

**Not changed.** Take a falsely dated row that no mark follows: in a record of 0.7.0, or one that the bus delays beyond `set-time`. It is left out of the books until the instrument's next row, and those are then refused until the next census.

**Tests.** `RecordGapsTest.rowsThatWereDatedAheadCountOnceTheDateHasBeenSet`, and the five tests after it.
