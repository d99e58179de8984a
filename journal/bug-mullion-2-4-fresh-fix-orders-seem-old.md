# Fresh orders of a FIX firm that mixes forms of time seemed a second old (mullion-2, mullion-4)

Found on real processes by a model that tested [the fix of lintel-1](bug-lintel-1-2-3-fix-times-in-two-forms.md). Each firm had a deadline of 700 ms, sent one burst, and then an order every 100 ms for 8 s.

| ID | The firm's times | Fresh orders refused as `expired` | Cause, by reading |
| --- | --- | --- | --- |
| mullion-2 | A Logon in milliseconds, and then whole seconds padded with `.000` | Up to 73 of 80, and at most 3 before quoin-1's fix | The padded times are taken literally |
| mullion-4 | Orders in milliseconds, and Heartbeats in whole seconds | Up to 74 of 80, as before that fix | A doubted reading is stored 999 ms ahead, so exact times seem that old. A Logon that falls on the second does the same |

In both, each order then seems to have waited, which keeps `Waits` believing in a backlog.

**Why quoin-1's fix stayed at first**, although it caused mullion-2, and [mullion-1's](bug-mullion-1-a-padded-answer-seemed-a-step-back.md) lets that last longer. Without them, orders of a firm that does just what the manual asks trade up to 1 s late. With them, a firm that mixes forms is refused, and is told so.

**What failed.** The first fix of quoin-1 (487ad6f2) stored no doubt with a reading, and let orders trade late (lintel-2). A time of `.000` cannot say which form it is in, and each rule that we tried misjudged some firm.

**Fix.** [An answered TestRequest ends a backlog](fix-waits-by-test-request.md), whatever form its time has.

**Test.** `WaitsTest.anAnswerEndsABacklogAlthoughOrdersKeepComing`. `Waits` is no longer given a SendingTime.
