# almanac-1: empty ledgers proved an old disk whole

**Fixed, and never released.** Found on real processes by a model that tested [the cutoff](restore-cutoff.md). This breaks LED-11.

A disk image of order management was taken right after a backup. A withdrawal followed, and its day was printed. Then the bus and the ledger were lost, and the host came back from the image.
After `restore --bus-lost` the day closed at 1,000 where it had closed at 700, with exit code 0. Without a reboot the node noticed its old disk, and the day failed as it should.

**Cause.** The group was heard, and ended where the backup did. So the planner had no rows to read, and took that for all rows being there. 0.6.0 also asked that the ledgers reach that end.

**Fix.** It asks that again. Calling every restore without a bus unproved would close more, but would cost the usual case, with sound disks and ledgers, its statements.

**Left.** Old copies of both a witness and every ledger that answers still pass for whole, as in [truss-2](bug-truss-2-an-empty-bus-proved-the-record-whole.md).

**Test.** `CutoffPlannerTest.anEndAtTheBackupIsProvedOnlyByLedgersThatReachIt`, which failed without the fix.
