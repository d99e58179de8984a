# books-1: the retention removed a moved day's link

Found by a model that tested the ledger of 0.5.0, and by one that tried public reports of other systems.

**How it showed.** When a moved day's first part fell due, the link went, and with it parts that had hours left.

**Cause.** `Shelf.delete` counted on the deletion of a folder failing while it has files. A link is deleted whatever lies behind it.

**Fix.** The day is listed through the link, and goes only if it is empty.

**Cost.** None.

**Test.** `RecordGapsTest.theRetentionLeavesAMovedDaysLinkWhileAnyOfItIsDue`.
