# Readers decide which rows count, by a cutoff in the record

This is the readers' half. [restore-cutoff.md](restore-cutoff.md) has how a restore decides the cutoff and writes it.

## The problem

A finished day must never change. But the statement of a restore's day was made of whichever undone rows the ledgers held when it was read. Each fix guarded one more way for such rows to arrive, and models that tested the
fixes then found a narrower one. Nine such bugs were open in 0.6.0.

## The decision

Let every row arrive, and read through one view, `CountedRecord`.

- It reads the cutoffs from the newest back, and passes over one that lies in a hidden range. A hidden range reads as a restore's gap, whichever ledgers answer. So `Replay` hardly changed.
- Any other missing row before a cutoff's range is lacking, even if it is only not yet posted. So is a jump whose cutoff cannot be read.
- A day that this view cannot prove is tried as the record stood before each later restore. Generations run one after another, so two views cannot disagree about a midnight. Late rows can give a day back, and change none.
- Candles and `bust` use the same walk over the undone ranges, which gives the rows that led to today's balances.
- A daybook names the ranges that it left out. A reader with other ranges does not use it, and its ledger takes back each volume whose outline had reached the point where they differ.

| Not chosen | Why |
| --- | --- |
| One more guard for each way in | Every one so far had left a narrower hole |
| A list of fork points in the replicated state | A restore replaces that state with an older one, and statements must work while order management is down |
| A new kind of event for a cutoff's lines | Every reader of the stream would have to learn it. They already pass over `Operated` |
| Rebuilding the whole daybook at each new cutoff | Statements would be slow just when they are most needed |

A gap of 0.6.0 or earlier stands in for a cutoff only while no ledger has a row inside it. Otherwise its day fails, and the error says how to get it back.

## The design's trial

A model first ran a sketch of the view against the classes of 0.6.0, with one group and 250 steps a seed. 400 seeds passed without daybooks, and 300 with them. Of 60 seeds, 45 failed without the view, 27 without the planner's rule for where
counting ends, 18 without the earlier views, and 9 without the daybook's mend. It found that a later cutoff could hide rows which an earlier one had counted, and that a daybook's outline runs ahead of its volumes.

## The test

`RecoveredDaysTest` drives the real planner, view, statement, `Copies` and `Bookkeeper`. It adds up to three groups, promotions, forced admissions, a first restore by 0.6.0, and daybooks that outlive their databases.
Ledgers and order management are models. It has one matching group, and right clocks.

Its first run failed 5 of 240 seeds, and the next 9 of 480. After the fixes below, 1,500 seeds passed. The suite runs 29.

| Left out | Seeds that fail |
| --- | --- |
| The view, with every jump read as unproved | 136 of 240 |
| Passing over a hidden cutoff | 27 of 48 |
| The earlier views | 35 of 48 |
| The daybook's ranges, and its check for outlived rows | 16 of 48 |
| Fault 1's fix | 1 of 48 |
| Fault 2's fix | 1 of 240, in the first run |
| Fault 4's fix | 3 of 240, in the first run |
| Fault 5's fix | 0 of 48 |
| The check for rows inside an old gap | 0 of 48 |

So the model seldom reaches the last five. Each has a test in `LostRowsTest`, which was seen to fail without it.

## What it found

Three were in 0.6.0, and a model staged them on real processes of that release and of the fix. `LostRowsTest` has each in a few steps.

| Staging | 0.6.0 | Now |
| --- | --- | --- |
| A forced admission's opening starts at ID 8,192, the last of a span of checksums. Row 6,000 is deleted in all three ledgers | A finished day in the first span lost its trade, and closed at 1,000 | The trade, and 900 as first printed |
| The same, and a second forced admission. The day after it is read | No rows, for an account with 900 | 900 |
| A daybook is rebuilt after a closing. The database is lost and the daybook is not. A restore goes back before that closing, and 55 is deposited 11 minutes later | The day opened at 1,055, with no entries | 1,000, and the deposit |

1. **An opening that had lost its start** gave its `SettledThrough` to the period before, whose trades then seemed to be included already.
2. **Its balances** were added to that period without entries. The next opening corrects by the difference, so every later day was wrong by them.
3. **An outline that outlives its rows** knows closings that the replay never meets. The replay took a later closing for an earlier one, and overruled true dates.
   The design said to drop the daybook when the database goes back. But a ledger can refill before its bookkeeper looks. So readers and the bookkeeper now notice a gap where the daybook had read rows, which needs no timing.

These were seen only in the model, or by reading:

4. **A gap in the takers' trades** was left to their own group's replay. But that group's day can end before the gap, or begin after a forced admission, while another group's makers lack fills. `MissingTrades` now bounds the gap's results by the
   takers' marks, and a maker's replay that reaches them fails. Bounds from the neighbouring trades alone would have refused all the days since a quiet group's last trade.
5. **A promotion's interim rows** follow an unproved gap with no opening between. One of them could have ended a day.
6. **A group that a restore overlooked** has no range in its cutoff. An existing test of real processes showed that. Its past is hidden, and the days before that restore are read with it.
7. **A page's cursor** can name a fill that a restore then leaves out. The page now goes on after that restore's opening.

**Wrong guesses.** The first check of fault 3 noted a gap from its stored start, which excused the very rows that the daybook had read (seeds 79 and 459). The first fix of fault 4 refused a day whenever a promotion's repeated trade
followed a jump, so days that had printed no longer did (seed 77).

## What it costs

- No daybook is of an earlier view, so such a day reads the whole record, once for each restore that is tried. This was not timed.
- Each gap in another group's trades costs a reading of that group's changes.
- Daybooks of 0.6.0 may have the first two faults in them, so each ledger writes its daybook again after the upgrade.
- Fills and transfers that a cutoff leaves out are no longer in the API's pages.
- A restored site whose clock is behind the lost one's last entries could still [change a day](bug-slow-1-restore-on-a-slow-clock.md). Its date now starts at the last closing that is left.
