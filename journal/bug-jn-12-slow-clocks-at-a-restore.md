# JN-12: after a restore onto slow clocks, one client order ID filled twice

Stated as a limit in [the design of shared accounts](shared-accounts.md), and shown by a model that tested the HTTP API, with clocks 60 s slow.

**Cause.** A recovery raises every account's floor to its own date. That date started at the backup's or at the last closing, so slow clocks left the floor below the lost IDs.

**Fix.** The restored state's floor starts at the last time that [any place shows](restore-inventory.md) (`LossyRestore.lastTimeMs`): order management's logs, and the changes on the bus and in the ledgers. If order management's end is not proved, matching's logs, the last trade and the record of requests count too.

**What failed.** The first fix started the restored date at that time, which [made a guessed date sure](bug-salvage-1-a-restore-made-a-guess-sure.md).

**What is left,** on slow clocks only: a request that came after all that is left, a backup from before the seventh rules, and a group that is younger than the backup.

**Cost.** If that time was falsely ahead, shared accounts answer `too_old` until `account-mode --forget-future-ids`.

**Tests.** `LossyRestoreTest`, and `RestoreInventoryTest.theFloorOfSharedIds...` and `orTheLastRequest...`.
