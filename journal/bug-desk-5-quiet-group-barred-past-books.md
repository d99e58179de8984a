# desk-5: a quiet group barred past books after a lossy restore

Found by a model that tested the operator's tools.

**How it showed.** One of two groups had only a resting order. After a lossy restore, `book --at` exited with 3 even for times long before the backup.

**Cause.** The fix of [moves-3](bug-moves-3-crossed-past-book.md) wanted a later receipt and result in each group's own record.

**Fix.** A second proof. A backup has all groups at the same result. So if any group has a part that ends before its own restore point and passes the time, the quiet group had every result too.
Receipts travel apart, so the book is still refused if one of that group's orders was pending, or a waiting stop.

**Wrong guesses.** The time of the new life's cut is the restore's, and not the backup's. And the first fix took the last result from the restore's opening, which counts those that were passed over too.

That left two cases.

| Left | Now |
| --- | --- |
| Times in the part that was open at the backup, since rows have no IDs | `backup` cuts every group's part just before it holds the venue. A census that this starts goes on in slices, as at any hour's end |
| A promotion, whose cut has results between the groups | It delivers those, and records what they cause, so the same proof holds. But the result must be the old site's: the promotion's own cancels can be dated after results that it lost |

A backup of an earlier release has no such cut, so the record cannot show what it kept of its last part. The command still exits with 3 for those times.

**Cost.** Each attempt at a backup makes one more part in each group. The proof reads one part's results.

**Tests.** `RecordedRequestsTest.aQuietGroupBarsNoBookFromBeforeTheBackupOfALossyRestore` and `norOneFromBeforeAResultThatAPromotionHasKept`, on real processes. `RecordGapsTest.norIsOneWhoseResultsWereKeptButNotItsReceipts` guards the receipts.
