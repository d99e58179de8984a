# W3: a switchover at peak load

Found by a model that ran `testing/audit/two-sites switchover` [on 0.5.0](sites.md#after-the-switchovers-fix). Answers took over 20 s, a new member kept losing its leader, and the record was never checked.

**Timed again.** The same command ran on 0.5.0 and on 7b976c91 in turn, three times each, on 32 cores: 300,000 requests a second for 90 s, with 60 ms between the sites. The load ended about 75 s into the switchover.

| | 0.5.0 | 7b976c91 |
| --- | --- | --- |
| Requests lost or doubled, of 27,000,000 | 0, 0, 0 | 0, 0, 0 |
| Slowest answer, s | 0.93, 2.03, 0.92 | 0.52, 0.68, 1.04 |
| The groups had crossed after, s | 59, 54, 54 | 94, 89, 95 |
| The whole command, s | 119, 115, 111 | 135, 126, 135 |
| Times that one new member found its leader, where the audit allows 5 | 15, 23, 24 | At most 5, **6**, at most 5 |
| The delay line's worst lateness, ms | 316, 424, 327 | 495, 754, 510 |

So the record is whole, and the wait of 20 s is gone.

**Still open.** The new code crossed only after the load had ended, where 0.5.0 crossed under it. Its better answers therefore do not show a crossing at the peak, and under a peak that lasts the command might never get that far.
We have not traced which fix slowed the copying. One run also failed the audit's count of lost leaders. The delay line was then late by ten election timeouts, which may be why.

**Traced at a lower rate,** once, with [compressed snapshots](snapshots-of-changes.md): 80,000 a second on a crowded host. The groups crossed after 51 s, under the load. We stopped the run before its record was checked.

- No new member installed a snapshot. The cluster was so young that its leaders still had their whole logs, so each replayed from the first entry, the first ones while they warmed up. Order management's first took 28 s, and its second 10.
  A member that is sent a snapshot would skip that work. So what slowed 7b976c91 may be that leaders keep more log, and not the copying. This is not confirmed at the peak.
- Members of different groups found their leaders again within the same millisecond or so, several times. So those losses come from stalls of the delay line, which is one Python thread.

**At the peak again,** once, on 0781cd54, with 130 s of load and 22 s withheld. The leaders moved after 99 s, under the load, and the command ended after 151 s. Order management's second new member took 50 s to join.
**The run failed its check:** a valid, funded request was refused as `overloaded`. The logs were lost, and the cause is not known, so the rest of the record is unchecked. One new member also found its leader 78 times, with the delay line up to 279 ms late.

**To try.** Offer a snapshot to a member with an empty log, even if the log reaches back to the start. Have the second new member fetch its output from the first, within its own site. Print each group's backlog during the copy. Slow admission while a new member gains nothing on its leader.

**Test.** None: it needs all of a 32-core host for four minutes.
