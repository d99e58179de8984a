# attic-5 (open): a switchover moves the venue without its record

Found by a model that tested the recovery fixes. Each site had two ledgers. A switchover was interrupted in step 4, as the keeper stopped, and the keeper's host lost its disk.
Run again, `switchover` exited with 0, called the new ledgers ready, and stopped and retired the intact old ones. `verify` then said BROKEN, and `statement` and `requests` failed. This breaks SITE-6 and SITE-7.

**Cause** (read, not traced). The cursor on the bus says only that the first new ledger once had the record, on that one disk. `Switchover.finish` stops the old site without comparing the new ledgers with the old, and `awaitReady` accepts ledgers with `lost` gaps.

**What to try.** Before the old site stops, fill the new ledgers from the old ones, and refuse to go on while they lack rows that an old one has. No fix was tried, for lack of time.
