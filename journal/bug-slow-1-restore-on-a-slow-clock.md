# A restore on a slow clock changes a printed day (slow-1)

Named by the model that wrote [the cutoffs](history-cutoffs.md), and staged on real processes by a model that tested the clocks. It is not fixed.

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

**Options.** None was built, since none is sure.

| Option | Why not |
| --- | --- |
| Anything, if every disk is lost | What is left equals, byte for byte, a venue that really was lost and restored before midnight |
| `restore` refuses while a ledger has a closing that is later than this machine's clock | It would catch the second row. But the nodes' clocks count, and they start later, on other hosts. A closing that wrong clocks once dated years ahead would also bar every restore |
| The plan carries that closing's time, and the date starts no earlier | It covers the nodes' clocks, and is the best lead. It needs a way out for a false closing, and helps only if a ledger with the closing is read |
| A reader prefers the view from before the restore if that has closed the day | The deposit of 3 would be in no day. And hidden rows that turn up late would change a day that was printed without them |
| Every restored date is a guess | `set-time` comes after the entries are dated, so the day is still changed |

**What to do.** Check the clocks before a restore or a promotion.

**Test.** `LostRowsTest.aRestoreOnAClockThatIsStillBeforeMidnightChangesNoDay`, an expected failure.
