# JN-12: after a restore onto slow clocks, one client order ID filled twice

Stated as a limit in [the design of shared accounts](shared-accounts.md), and shown by a model that tested the HTTP API, with clocks 60 s slow.

**Cause.** A recovery raises every account's floor to its own date. That date started at the backup's or at the last closing, so slow clocks left the floor below the lost IDs.

**Fix.** The restored date starts no earlier than the last that [any place shows](restore-inventory.md): order management's logs, and the changes on the bus and in the ledgers. If order management's end is not proved, matching's logs, the last trade and the record of requests count too.

**What is left.** A request that came after all that is left, on clocks that are slower than that gap.

**Tests.** `RestoreInventoryTest.theRestoredDateStartsAfter...` and `orAfterTheLastRequest...`.
