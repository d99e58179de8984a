# M16: `add-group bus` said that the group was running before it was

Found by a model that checked the tests, as a failure of `GrowthTest` on a busy machine.

**How it showed.** The command exited 0 while the new node had not yet read the file. A node that then failed to start went unnoticed.

**Cause.** It relied on the setup to wait, and the setup asks nothing of a bus that carries no stream yet.

**Fix.** For every kind of group, it waits until all new members answer and one leads, and fails if one exits.

**Test.** `GrowthTest.newGroupsOfEveryKindTradeWithTheOldOnes` looks for the leader as soon as the command returns.
