# desk-4: the record of requests did not follow its placement

Found by a model that tested the operator's tools.

**How it showed.** A group's `ledger` was changed so that no old holder stayed. `requests` and `backup` exited with 0 without the old rows, and `accept-missing-requests` accepted a gap that a running ledger could fill.

**Cause.** Trades are sought on all ledgers. Requests were sought, and served, only by those that post the group now.

**Fix.** Every ledger serves whatever shelf it has (`IdleShelf`). Ledgers, readers, backups and `accept-missing-requests` ask them all. Only those that post the group count for the trim, as before.
A former holder deletes nothing. So once its newest part is past the retention it offers none, or readers would see a gap behind them.

**Cost.** With placements, a ledger that needs trimmed requests which none of its group has waits for every ledger of the cluster. A former holder of 0.5.0 counts as silent until it is upgraded. Its files stay until an operator deletes them.

**Test.** `RecordedRequestsTest.theRecordFollowsItsPlacementAndOneUnreadableFolderStopsNoReader`, and `RecordGapsTest.aFormerHoldersPartsLeaveNoGapOnceTheyArePastTheRetention`.
