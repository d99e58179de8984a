# After a rolling upgrade, `bands` needed every matching group

Found by a model that tested the operator's tools. With `matching-2` down, `bands` for a book of `matching-1` failed, although that book had its price.

**Cause.** A rolling upgrade runs no `setup`, so [the seeding](bug-backup-4-upgrade-forgot-the-last-trade.md) stayed due, and `bands` and `change-tick` always ran it. It needs every group and a ledger.

**Fix.** They ask the book first, and seed only if it has no reference, or if the venue comes straight from rules before 5.
For a book without one, only the record can tell "never traded" from "traded under 0.4.0", so that still needs every group once, or `--reference`.

**Test.** `BandsAfterUpgradeTest`.
