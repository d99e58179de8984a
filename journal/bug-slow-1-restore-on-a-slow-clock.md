# A restore on a slow clock changes a printed day (slow-1)

Named by the model that wrote [the cutoffs](history-cutoffs.md), and staged on real processes by a model that tested the clocks. It is fixed wherever a copy of the closing is left, and the rest cannot be.

**How it shows.** Deposit 100, take a backup, and deposit 20. After midnight, the day's statement closes at 120. Restore with `--accept-data-loss` on hosts whose clocks are five minutes slow, and so still before that midnight.
Deposit 3, correct the clocks, and run `set-time`. The same day now prints the 100 and the 3, closes at 103, and exits with 0.

| Groups | Lost | Slow clocks | Right clocks |
| --- | --- | --- | --- |
| 1 | Every disk | **103** | Refused: `the record may lack entries` |
| 2 | Order management's disks | **103** | 120 |
| 2 | Nothing | 120 | 120 |
| 1 | Nothing | 120 | Not run |

Each case ran once. The last two rows hold because the cutoff counts the closing. A promotion was not staged, but its cutoff leaves out a lost closing in the same way.

**Cause.** The restored date starts at the clocks, or at the backup's last entry if that is later. So the new generation's opening is dated inside the closed day. The cutoff hides the closing, and the day then looks
like one in which the venue was restored before midnight. No alarm need be raised: the date is a guess only if it is far *past* the log.

**Options.** At first none was built, since none is sure by itself.

| Option | Why not |
| --- | --- |
| Anything, if every disk is lost | What is left equals, byte for byte, a venue that really was lost and restored before midnight |
| `restore` refuses while a ledger has a closing that is later than this machine's clock | It would catch the second row. But the nodes' clocks count, and they start later, on other hosts. A closing that wrong clocks once dated years ahead would also bar every restore |
| The plan carries that closing's time, and the date starts no earlier | It covers the nodes' clocks, and is the best lead. It needs a way out for a false closing, and helps only if a ledger with the closing is read |
| A reader prefers the view from before the restore if that has closed the day | The deposit of 3 would be in no day. And hidden rows that turn up late would change a day that was printed without them |
| Every restored date is a guess | `set-time` comes after the entries are dated, so the day is still changed |

**Fix.** The third option. A restart never puts the date before the log's last entry, and a restore had thrown that fact away with the log. So the plan carries the time of the last closing that anything left still shows, and the restored
snapshots start there. Only a closing ends a day, and none is written under a guessed or disputed date, so no guess becomes a fact this way. The sources are those that name the lost changes: the ledgers, the standby's ledger, the bus,
and order management's own state if it can be heard. A promotion also takes the closings that its keeper holds beyond the cut. Slow clocks then meet a date that is ahead of them, which is an ordinary dispute.

The way out for a false closing needed no code. A later change with an earlier time shows that an operator has set the date back, and lowers the bound; otherwise `set-time` does, as after a restart.

**Proof for the rest.** Take two runs. In the first, every copy that the restore can reach is lost at 23:56, and the venue is restored at 23:57 on right clocks. In the second it runs past midnight, prints the day, loses the same copies,
and is restored on clocks that show 23:57. The restore and the nodes have the same bytes, messages and clocks in both. In the first they must book a deposit on that day, and later print it. So they do in the second. That is in the fault model.

**Test.** `SetTimeTest.aRestoreOnClocksThatAreStillInAClosedDayBooksNothingOnIt`, on real processes, with the closing left in the ledger and the bus, or only in order management. It replaces an expected failure in `LostRowsTest`,
whose restore could read no row, and so staged the case that is proved impossible. The promotion's part has no test of its own.
