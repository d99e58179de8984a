# J1 and J2: after a forced admission the record lacked the survivor's requests, or lost the others

Found by a model that [read the code](bug-forked-record.md).

**How it showed.** A deposed leader's uncommitted entries take effect when it is admitted. Ledgers that had recorded others under those IDs could only report a gap, and a ledger's longer part replaced another's.

**Cause.** The recorder went straight to the new life's start, and parts were chosen by their length.

**Fix.** `SurvivorsLog` compares the leaders' marks in the untrimmed stream with the shelf's, and the recorder goes back to the last ID at which they agree. Both branches [are kept](record-as-one-chain.md). Another ledger's spool replaces one's own only if their checksums agree at its end. The trim cannot pass the branch first, because the ledgers release only points of the new life.

**Cost.** The untrimmed stream is read twice more after an admission. `book --at` still refuses the time of the fork. A branch that 0.5.0 passed over stays a gap. It was not staged on a real cluster.

**Test.** `RequestRecordTest.recordsWhatASurvivorHadUnderIdsThatWereAlreadyRecorded`. The test that expected the gap now trims the branch first.
