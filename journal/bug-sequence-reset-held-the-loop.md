# A FIX SequenceReset to a high number held a gateway's text loop

Found by a model that traced a timeout of `TextFuzzTest#fix` on a busy machine.

**Cause.** The test's sixteenth connection sends NewSeqNo 2147483647. QuickFIX/J 2.3.1 then calls
`SessionState.dequeueMessagesUpTo`, which tries every number from 1. A trace showed 34.5 s of silence, with 32.6 s of processor
time on the text loop, which other traders share. Elections and lost replies were the first guesses, and were wrong.

**Fix.** `SequenceSkip` moves the number itself and drops only what is queued, so the library finds nothing to do. It reaches the
queue by reflection. Leaving the queue alone would let it grow with every reset. A limit on the jump would not help, since the
cost follows the number itself.

**Test.** `EngineTest.aSequenceResetToAHighNumberDoesNotHoldTheLoop` was seen to fail without the fix: 4,752 ms of processor time
for a reset to 500,000,001, against a limit of 200 ms.
