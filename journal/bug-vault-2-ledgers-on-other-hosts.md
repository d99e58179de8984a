# vault-2: `--bus-lost` read only one machine's ledger

Found by a model that tested the operator's tools. A revocation that two other hosts' ledgers had was lost, and the key traded.

**Cause.** `--bus-lost` demanded that the ledgers be stopped, a stopped ledger can be read only on its own machine, and `Remains` took the others' silence for having nothing.

**Fix.** Ledgers may run, and [each must be read or named lost](restore-inventory.md). They are asked again when the plan is complete, since a reader passes over one that has died meanwhile.
A host refuses the plan if a ledger that was named lost shows a ban or a date that it lacks.

**Test.** `ContainersTest.aRestoreWithoutTheBusKeepsARevocationThatOnlyOtherHostsLedgersShow`.

**Changed test.** `later-backup.sh` plans while `ledger-2` is out of reach, so it now passes `--lost ledger-2`. Its checks are the same.
