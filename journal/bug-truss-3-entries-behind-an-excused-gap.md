# truss-3: a statement printed balances that the account never had

Found by a model that tested the operator's tools. The ledger lost its database, recorded a gap and went on, and statements failed. After a restore that lost data, the day was printed with a withdrawal from behind the gap.
Its running balance lacked the deposit in the gap, and was negative. This breaks LED-10 and LED-14.

**Cause.** The restore files the gap as `unproved`, and a day passes over such a gap, because the opening that follows states every balance. That holds only if no entry lies between the two.

**Fix.** A day fails if it has an entry between missing rows and the next opening (`GroupDay.onEntry`). A jump alone does not count.
Leaving those entries out was not possible, since the opening's `restore` lines are the difference to balances that include them.

**Cost.** That day has no statement, for any account.

**Test.** `RestoredOntoEmptyLedgersTest.noEntryIsPrintedBehindAGapThatARestoreHasExcused`, which failed without the fix.
`DaybookTest.rowsThatTurnUpInAGapAreTakenIn` had expected such a day to be printed. It now expects the failure, with and without the daybook, and compares the next day.

## How it ended

Since [the cutoff](restore-cutoff.md), a restore counts nothing behind a hole. So that day is printed again, with the entries before the hole and true balances. The check in `GroupDay` stays for the gaps of earlier releases.
