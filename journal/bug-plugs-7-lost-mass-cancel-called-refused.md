# A mass cancel whose report was lost was called refused (plugs-7)

**Found by** a model that tested [the fix of doors-12](bug-doors-12-pending-after-lost-reports.md).

**How it showed.** Matching had accepted it, the report was trimmed, and a paused bus held up the results. A PossResend copy got MassCancelResponse 0, and the orders were then cancelled.

**Cause.** The session answered "refused" where it did not know.

**Fix.** The copy gets a BusinessMessageReject, which says that the original may have been entered.

**Not chosen.** Order management knows the outcome of only an account's last 64 requests, so asking it would still need this answer.

**Test.** `FixSessionTest.aRequestThatMayHaveBeenAnswered...`.

**Cost.** A firm gets another type of message in this case.
