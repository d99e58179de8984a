# After `Reports lost`, a drop copy got statuses for ever and no report (readers-1)

**Found by** a model that tested FIX and drop copies. [The fix of fix-2](bug-fix-2-drop-copy-skips-reports.md) caused it.

**How it showed.** An account had 30,000 open orders and 20 reports a second, while others kept the stream trimming. Its drop copy read 3,000 messages a second, and resumed at a trimmed report. It got News and 30,000 statuses again and again, and no report in 60 s.

**Cause.** Reports went on from the stream's oldest edge as it was when the snapshot began. That edge was trimmed while the statuses were read, and the new gap started another snapshot.

**Fix.** If no report has been sent since the News, and the snapshot includes all that is now lost, it is the same gap. Delivery goes on from the first report that is kept now.

**Test.** `TraderPortTest.aDropCopyGetsAnotherSnapshotOnlyForALossThatTheFirstDoesNotInclude`.

**What that left.** A reader whose statuses took longer than reports are kept at all lost reports that the snapshot lacked. It was told again each time, and got no report.

**The second fix.** From a drop copy's snapshot until it has caught up, the gateway keeps copies of the account's new reports, and sends those where the stream has been trimmed. When its room is full it keeps the oldest, so each round of statuses is followed by reports.
See `TraderPortTest.aDropCopyWhoseStatusesOutlast...`. Sending reports among the statuses would need no memory, but the manual promises the other order, and a resume by ExecID relies on it.

**Cost.** Up to 4 MiB for each such drop copy, out of the loop's room for slow readers.

**Open.** That is over 30,000 reports. If the account has more meanwhile, and the stream has trimmed them too, the reader is told `Reports lost` again.
No bounded memory serves every slow reader, and holding back the trim would let one fill the venue's disks. `TraderPortTest.aDropCopyGetsThemAllAlthough...` is expected to fail.

**Not chosen.** Passing over every gap below the snapshot would leave an order open whose New was replayed and whose cancel was trimmed. Going on from the second snapshot would skip kept fills, which was fix-2.
