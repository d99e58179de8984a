# crate-3: a rebuilt host's ledger brought back trades that a promotion gave up

Found by a model that tested the operator's tools. The old site returned with its ledger's disk and a new configuration folder. After the switchover back, a finished day gained the lost trade.

**Cause.** The count of moves that a folder had seen lay only beside the cluster's file. Without it, the folder was taken to have seen all.

**Fix.** A ledger has the count in its own folder too, and the lower one holds. That also covers an old copy of the disk. The host's note stays, for a PostgreSQL database or an archive that outlives the folder.

**Cost.** One small file. A ledger that last ran on 0.5.0 lacks it, and still depends on the host's note.

**Test.** `GivenUpArchiveTest.alsoOnAHostThatHasKeptOnlyItsDataDisks`.
`GivenUpArchiveTest.alsoIfThoseDisksHaveNoCountOfMoves` shows what is left, as an expected failure.

## How it ended

Fixed by [the cutoff](restore-cutoff.md), for promotions by 0.7.0 or later. A ledger with no count of moves still brings its rows back, but the promotion's cutoff hides them. After an earlier promotion they shorten the stored gap, and the day is refused.

The expected failure asserted that the rows are set aside, which nothing can know to do. `RestoredOntoEmptyLedgersTest.aLedgerWithNoCountOfMoves*` replaces it: on real processes, the rows return and the day stays as it was.
