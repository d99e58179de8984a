# undo-1: a start on a full disk costs an intact member its vote

Found by a model that tested 0.7.0 on small real disks.

**How it showed.** One member of three was down. Another's disk filled, and its supervisor started it again before room was made. It then said that nothing proved its disk to be current, and the group had no leader until the third came back.

**Cause.** Any `IOException` in a write of the log, or at a start, cleared the witness. That is needed only after a failed sync, when Linux goes on showing bytes that the disk lacks, and the next sync succeeds.

**Fix.** A failed sync has a type of its own, `Disk.FailedSync`, and only that clears the witness. After any other error the next start reads the disk and compares it with the witness, as it always does. That also covers too many open files.
We first let no failed write of the log count, since it goes past the page cache. A model that tested the fix pointed out that some file systems fall back to the cache. The log's writes sync by themselves,
so one that fails now counts as a failed sync, unless the file could not grow to hold it. No test makes a real sync fail. On a file system that needs room even to overwrite, a full disk can still cost the vote.

| Option that lost | Why |
| --- | --- |
| Keep the witness only for "no space" | Java has only the message's text. And a sync can fail for lack of space too, which must clear it |
| Start the first segment in a ready file | The start goes on to make more ready files, so it would only fail a moment later |

A start now also deletes an unfinished snapshot, which may be the very thing that filled the disk.

**Tests.** `RecoveryTest.startsOnAFullDiskCostNoVote` and `aFailedSyncCostsTheVote`, and `SnapshotsOfChangesTest.aStartDeletesAnUnfinishedSnapshot`.
