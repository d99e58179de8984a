# mullion-3: a pile behind a Logon that waits in the socket traded late

Found on real processes by a model that tested the fix of [lintel-3](bug-lintel-1-2-3-fix-times-in-two-forms.md). It was there before that fix too.

**How it showed.** A FIX firm wrote its Logon and 9,000 messages without waiting for the answer, while the gateway was paused for 2 s. Orders with 5 s to live traded after up to 5,701 ms.

**Cause**, by reading. The Logon is the first reading of the firm's clock, and is dated when the gateway reads it. So the pause counts as part of the least delay, and what waited in the firm's own socket seems younger by as much.

**At first** we tried nothing, since each of the two changes before this to `Waits` had made other orders trade late. One idea was to date the reading by when the socket was last seen empty.
If the Logon in fact came at the end of the pause, that would make the firm's later piles seem older by the pause, for as long as the session lasts.

**Fix.** [No time of the firm's is read any more](fix-waits-by-test-request.md). The pile counts from when the socket was last empty, which is before the pause.

**Test.** `WaitsTest.aPileThatComesAWindowAtATimeIsAsOldAsItsSending`, and `FixSessionTest.ordersBehindAPileAreAsOldAsItUntilATestRequestIsAnswered`.
