# mullion-1: a padded second in a Heartbeat was taken for a step back

Found on real processes by a model that tested [the fix of lintel-1 and lintel-2](bug-lintel-1-2-3-fix-times-in-two-forms.md), which caused it. No release had it.

**How it showed.** A FIX firm dated its orders in milliseconds, and its answer to a TestRequest in whole seconds with `.000`. Orders in a pile behind that answer had 5 s to live, and traded after up to 5,761 ms.

**Cause.** That answer was taken literally, and so seemed older than its question. `Waits.onAnswer` then replaced all that it knew of the firm's clock with a reading that was up to 999 ms short.
The same commit had deleted the test of this case, and did not say so.

**Fix.** An answer on the second is doubted whatever its form, as it was before quoin-1's fix.

**Cost.** If a true answer falls on the second, a step back of under 2 s is noticed only at the next question. A longer one leaves the firm's piles seeming up to 1 s older. Both make orders expire early, and neither lets one trade late.

**Test.** `WaitsTest.anAnswerInWholeSecondsAmongMillisecondsShowsNoStepBack` is back with its old bound, in both forms. The padded one fails without the fix.
