# M3: commands with an old file left a group out

Found by three models, which tested the operator's tools, the money and the ledgers.

**How it showed.** With the file from before `add-group`, `halt`, `backup` and `statement` exited 0 without the new group. `up` raised
a supply cap, after which 10 ETH read as -8.4. `add-accounts` placed an account in two groups.

**Cause.** Commands took the groups from the file. The log had counts, but only transfers read them, and a leader with an old file lowered them.

**Fix.** A leader proposes the greater of the logged count and its file's. `LoggedGroups` compares the file with the first
order-management group that answers, and `OldFiles` says which commands ask it. `halt`, `cancel-only` and `revoke` act first and fail
afterwards. `statement` and `trace` ask the ledgers if order management is away. `setup` waits until every group has logged the
file's counts, and never raises a cap. `status` shows the difference.

The log also counts bus groups, from rules 4. `add-group` refuses a stopped cluster, since nothing could then say whether the next number is free. `Venue`'s
changes make the same comparison, so Java callers are covered.

**Options.** A gate inside `Venue.groups()` would cover more callers, but recovery calls that with no leader to ask. Inferring the count from
the supply cap needs no wait in `setup`, but an operator's own cap of a half would have locked every command out.

**Tests.** `MembersTest.aLeaderWithAnOldFileLowersNoCountOfGroups`, and `GrowthTest`.

**Cost.** One query for each such command, and for `status`. `setup` fails after 30 s while an order-management leader has the old file.
