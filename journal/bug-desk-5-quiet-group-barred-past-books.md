# desk-5: a quiet group barred past books after a lossy restore

Found by a model that tested the operator's tools.

**How it showed.** One of two groups had only a resting order. After a lossy restore, `book --at` exited with 3 even for times long before the backup.

**Cause.** The fix of [moves-3](bug-moves-3-crossed-past-book.md) wanted a later receipt and result in each group's own record.

**Fix.** A second proof. A backup has all groups at the same result. So if any group has a part that ends before its own restore point and passes the time, the quiet group had every result too.
Receipts travel apart, so the book is still refused if one of that group's orders was pending, or a waiting stop.

**Wrong guesses.** The time of the new life's cut is the restore's, and not the backup's. And the first fix took the last result from the restore's opening, which counts those that were passed over too.

**What is left.** A promotion, whose cut has results between the groups. And times in the part that was open at the backup, at most an hour, since rows have no IDs. Run `seal-requests` just before a backup to avoid that. Having `backup` do so was not tried: a cut can start a census while the venue is held.

**Cost.** None where the command used to succeed.

**Test.** `RecordedRequestsTest.aQuietGroupBarsNoBookFromBeforeTheBackupOfALossyRestore`, whose last assertion is expected to fail. `RecordGapsTest.norIsOneWhoseResultsWereKeptButNotItsReceipts` guards the receipts.
