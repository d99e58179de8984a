# moves-3: `book --at` prints a crossed book after a lossy restore

Found by a model that tested the standby site and the record of requests.

**To stage it.** With one replica, take a backup and rest bids at 100, 90 and 80. Kill the bus, sell at 99, cancel the bid at 90, note the time, and send one more order. Run `down`, delete the bus's folder, and run `restore --bus-lost --accept-data-loss`, `up`, `repair-bus --consumers-from` and `resume`. `book --at` for that time exits with 0, with all three bids and the ask at 99. The real book had only the bid at 80.

**Cause, from reading.** `PastBook.requireNothingLost` compares with the life's last row of any kind, not with how far its results had come (`Summary.reached`). `endOfNeeded` takes the next generation as proof. `RequestRecord.lossesMs` had [the same mistake](bug-desk-8-lost-results-unannounced.md).

**Fix.** The life itself must show that matching's receipts and results had passed the time.

**Cost.** A quiet time after a matching group's last result is refused too.

**Test.** `RecordGapsTest.noBookIsGivenForATimeWhoseResultsARestoreHasLost`.
