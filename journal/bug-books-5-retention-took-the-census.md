# books-5: the retention deleted the census that later books needed

Found by a model that tested the ledger of 0.5.0.

**How it showed.** On a quiet venue, `book --at` exited with 3 for every time, even a second ago.

**Cause.** One part before the cut-off was kept, and a quiet venue's last census can be far older.

**Fix.** `Retention` keeps all from the last census that had ended by the cut-off, for each matching group. Copying starts there too, so that an emptied ledger gets it. That alone left a quiet venue deleting nothing, so under rules 6 a group that has had any traffic takes a census each day, and in each part while it has at most 1,024 orders.

**Cost.** Parts outlive the retention by up to a day, or under rules 5 until the next census. Each open order is written once a day.

**Test.** `RecordGapsTest.theRetentionKeepsTheCensusThatLaterBooksNeed` and `aQuietVenueTakesTheCensusesThatLetOldPartsGoAndAnIdleOneDoesNot`. `RecorderTest.oldPartsGoOnlyWhenBothClocksSaySoAndAreNotCopiedBack` had expected the only census to go, so its days now trade enough to have one each.
