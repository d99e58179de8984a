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

**To try.** Print each group's backlog during the copy. Slow admission while a new member gains nothing on its leader.

**Test.** None: it needs all of a 32-core host for four minutes.
