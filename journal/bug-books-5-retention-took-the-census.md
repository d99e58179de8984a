# books-5: the retention deleted the census that later books needed

Found by a model that tested the ledger of 0.5.0.

**How it showed.** On a quiet venue, `book --at` exited with 3 for every time, even a second ago.

**Cause.** One part before the cut-off was kept, and a quiet venue's last census can be far older.

**Fix.** `Retention` keeps all from the last census that had ended by the cut-off, for each matching group. Copying starts there too, so that an emptied ledger gets it. A census every day was not chosen, as it would not cover what is already recorded.

**Cost.** Parts outlive the retention until a later census is old enough.

**Test.** `RecordGapsTest.theRetentionKeepsTheCensusThatLaterBooksNeed`. `RecorderTest.oldPartsGoOnlyWhenBothClocksSaySoAndAreNotCopiedBack` had expected the only census to go, so its days now trade enough to have one each.
