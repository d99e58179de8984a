# cellar-3, cellar-8: moved days stayed missing once their storage had been away

Found by a model that tested the operator's tools, on real processes.

**How it showed.** Every ledger's old day was behind a link, whose storage was away for a moment. Until a restart, `requests` exited with 3 and backups left the day out (cellar-3).
If one ledger's storage was lost for good, the day was never copied back, and `restore --record-only` failed on it (cellar-8).

**Cause.** A shelf listed its files only when it was loaded, and forgot a part whose file was absent. And it could not make a day's folder where a dangling link was.

**Fix.** The curator lists the files again, at first [only while it had a gap](bug-shelf-3-undone-day-left-no-gap.md). A dangling link is renamed when a part of its day is to be written. The link is kept, and parts that turn up behind it are copied in if they are still missing.

| Option that lost | Why |
| --- | --- |
| Delete the link | Storage that is silent is not lost, and may have the only copy of a part |
| Copy back whatever is away | Years of moved days would fill the disk. A day is begun only while there is room for seven more and 1 GiB |
| Watch only links that dangle | A link to an empty mount point does not |

**Cost.** A short outage of one ledger's storage can bring days back to its disk, and the operator must move them again. The retention deletes nothing behind a renamed link.

**Tests.** `RecordGapsTest.aMovedDayCountsAgainOnceItsStorageIsBack` and the one after it.
