# books-2: a gap before a part with no time was unseen

Found by a model that tested the ledger of 0.5.0.

**How it showed.** `requests --from` printed 20 of 40 rows with exit 0, and `verify` passed.

**Cause.** A part that starts at a trim point may have only a leader's mark. It was dated 1970, so the gap before it seemed older than any question.

**Fix.** Such a part keeps its name, but its times [bound nothing](record-as-one-chain.md). A record must also reach the end that the command waited for, in case the ledger that had it dies in between.

**Cost.** The requests of a part without a cut are read once, to find where the gap before it ends.

**Test.** `RecordGapsTest.aGapBeforeAPartWithNoTimeIsSeen` and `theRecordMustReachWhatWasAwaitedWhicheverCopyAnswersThen`.
