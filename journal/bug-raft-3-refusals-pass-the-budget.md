# raft-3: refusals grew `requests-1` past its budget

Found by a model that tested replication, on real processes.

**How it showed.** With the ledgers down, the venue refused everything from 90% of `stream_budget_bytes`. The stream still reached 1.7 times its budget, and went on growing.

**Cause.** A refusal is recorded too. The allowance for refusals ran down only while the disks were full.

**Fix.** It also runs down while the group's requests stream is full. No other stream grows without bound by refusals: reports are trimmed by their size.

**Cost.** After a 640th of the budget in refused requests (64 KiB to 16 MiB, and never over a 40th of the budget), requests and logons wait unanswered until a ledger has recorded some, as they do beside full disks.
On an order's path there is one more look at a stream every 50 ms.

**Test.** `AbsentLedgerTest` failed before. It also failed with the first fix, whose least allowance of 64 KiB was too much for a budget of 1 MiB.
