# A long resend was misjudged after a change of tick (J13)

**Found by** a model that read the [earlier fix](bug-t23-resend-after-a-change-of-tick.md).

**How it showed.** Where the symbol, the amounts and the client order ID had over 156 characters, an unchanged resend could get `other_content`. The test also showed the reverse: an altered one got the original's refusal.

**Cause.** The text did not fit in the request and was left out, so amounts that were off the grid were all compared as zero.

**Fix.** The gateway sends the text's digest instead, and under rules 6 order management compares the digest of a resend that is on the grid too.
A digest cannot be counted in an earlier instrument's ticks. So if it does not match, and the symbol has had another holder, the answer is `too_old`, which traders already must not take for a refusal.

**Test.** The three tests of long texts in `RelistedResendTest`.

**Cost.** In that last case the trader finds the original answer among its reports. Requests that are on the grid cost nothing more.

**Not chosen.** Refusing long texts would refuse valid orders for instruments with long ticks.
