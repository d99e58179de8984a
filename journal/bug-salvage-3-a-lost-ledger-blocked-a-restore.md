# salvage-3: `--lost` did not get past a local ledger whose database was gone

Found by a model that tested [the restore's inventory](restore-inventory.md). The plan went on without the ledger, and carrying it out then failed on its database.

**Cause.** `LedgerRestorer` opened every stopped ledger on the machine.

**Fix.** It leaves out one that the plan has given up, if its database still cannot be opened, and says so.

**Test.** `RestoreInventoryTest.aLedgerWhoseDatabaseCannotBeOpened...`.
