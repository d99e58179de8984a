# truss-5: a standby's second ledger brings back rows that were given up

Found by a model that tested the operator's tools. A site that had served since the backup was left out of a restore with `--without-standby`. It came back, and its keeper's folder and first ledger were emptied, as the manual said.
After the next switchover, the restore's finished day gained the entries that it had given up. This breaks LED-11.

**Cause.** The site's other ledgers still had those rows, and `Copies.read` prefers rows to an `unproved` gap. `SiteFolders` sets a ledger aside only after a promotion.

**Done.** The manual now says to empty all the site's ledgers, with which the tester's script passes. Nothing enforces that.

**What to try.** No fix was built. The cluster's file could record a restore without the standby as it does a promotion, and `SiteFolders` could then set that site's ledgers aside.

**Test.** `RestoredOntoEmptyLedgersTest.aStandbysSecondLedger*`, an expected failure.

## How it ended

Fixed by [the cutoff](restore-cutoff.md). The returning ledger's rows lie in a range that statements leave out. The test is no longer marked.
