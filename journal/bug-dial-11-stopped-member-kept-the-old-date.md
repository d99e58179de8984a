# dial-11: a member that had missed `set-time` brought the false date back

Found on real processes by a model that tested the back office under wrong clocks.

**How it showed.** `set-time` mended a date that was a day ahead while one member was stopped. The other two later rebooted, and all three started. An order with an hour to live expired.

**Cause.** The stopped member's date was the only one left, and nothing showed that it was older than the log.

**Fix.** A date now carries the index at which its leader's log ended. A new leader whose date differs from the clocks looks through the later entries for the note that `set-time` logs. If there is one, it drops the date as a reboot would.
If those entries have left the log, it drops a date that is ahead of the clocks.

The design had a new log command, whose index snapshots would keep. That needs new rules, and acts only once the log is applied, when the leader's first entry already has the false date.

**Cost.** If the only member that has the date is further behind than the log reaches, and the clocks have wrongly stepped back, the date restarts from the log's last time. `date_disputed` is then raised.
A date that 0.7.0 has kept has no index, and is trusted as before.

**Test.** `DisputedDateTest.aMemberThatMissedTheOperatorsWordDoesNotBringBackTheOldDate`, for both kinds of group and both directions.
