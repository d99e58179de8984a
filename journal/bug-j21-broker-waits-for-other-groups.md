# A broker's session waited for groups that hold none of its accounts (J21)

**Found by** a model that read the journal.

**How it showed.** In the simulator, with the first group down, a session for one account of the second got no answers.

**Cause.** A session logs in at every group of its key, to claim the range. It then used them all alike: it was closed when any was out of sight, instruments, notices and general queries came from the first, and numbers from each in turn.

**Fix.** After the logon it uses only the groups that hold its own accounts. The first try only sent its queries elsewhere, and the test still failed, because the session had been closed.

**Test.** `BrokerSessionsTest.aSessionForOneGroupsAccountGoesOnWithoutTheKeysOtherGroup`.

**Cost.** A logon may go through its range once more for each group.

**Left open.** The logon still waits for every group of the key, which the same test shows as an expected failure. A key's first logon must, since it promises that the trade keys of all its accounts are shut out.
A later one need not, but no group knows that the others have the claim, and the cursor needs a mark from each.
