# dial-1: after `set-time`, pages skipped every new fill

Found on real processes by a model that tested the back office under wrong clocks.

**How it showed.** The hosts rebooted onto clocks that were a day ahead, and a client polled `/v1/fills` once. After `set-time`, its pages were empty with `more` false, or failed with 400.

**Cause.** A cursor was a minute and an entry's name. The minute came from a date that the closing of `set-time` then overruled, so all later entries lay before it.

**Fix.** A cursor's own time now rests only on dates that a closing has made final. The later minute travels as a *hint*, with the date that gave it and the last closing before that.
A page uses the hint unless the next closing has overruled that date. It then looks for the named entry from the last closing. A closing that confirms the hint makes it the cursor's time.

| Other option | Why not |
| --- | --- |
| Let no guessed date raise the minute | Trades do not say whether their date is a guess, and a founding on fast clocks is no guess |
| A cursor of change and trade IDs, as first designed | A daybook finds its start by time, and the events that it plays have no IDs |
| Use final dates alone | A venue that prints no statement has no closing, so each page would read its whole past |
| Name the closing by its number | A restore can lose closings, and the number would then mean another |

**A second hole.** A model that tested the fix had `set-time` confirm the false date first (sundial-3). Later entries then belong to that date, but a reader left such a future date out, and dropped them. Those pages now fail until that date, as its statement does.

**Cost.** `next` is longer, and an API of 0.7.0 refuses the new form with 400. A cursor that 0.7.0 gave out under a false date stays wrong.

**Test.** `AnswersStandTest` follows pages and prints days while the date goes wrong and is set.
