# A broker's session waited for groups that hold none of its accounts (J21)

**Found by** a model that read the journal.

**How it showed.** In the simulator, with the first group down, a session for one account of the second got no answers.

**Cause.** A session logs in at every group of its key, to claim the range. It then used them all alike: it was closed when any was out of sight, instruments, notices and general queries came from the first, and numbers from each in turn.

**Fix.** After the logon it uses only the groups that hold its own accounts. The first try only sent its queries elsewhere, and the test still failed, because the session had been closed.

**Test.** `BrokerSessionsTest.aSessionForOneGroupsAccountGoesOnWithoutTheKeysOtherGroup`.

**Cost.** A logon may go through its range once more for each group.

**Second fix.** The logon still waited for every group of the key. A key's first logon must, since it promises that the trade keys of all its accounts are shut out. A later one need not, but no group knew that the others had the claim.
Under rules 6, the gateway now tells each group once all have answered a logon (`KeyClaim`). On any group's word for that, a logon goes on without those that are out of sight and hold none of its accounts, even at a gateway that has never heard from them.
Its cursor keeps their old marks.

- A group that has missed a take-over would refuse the successor's next reconnect. So only the groups of a session's own accounts now fence it.
- Skipping the other groups always would be simpler, but the limit of 16 sessions would then count for each group.
- A leg in another group was closed twice, which miscounted the loop's brokers and could undo the first fix of [heart-3](bug-heart-3-idle-broker-kept-an-old-time.md).

Its tests are the rest of the one above, which was expected to fail, `aTakeOverThatAnotherGroupHasMissedHoldsOnceThatIsBack` and `aKeysFirstLogonWaitsForEveryGroupHoweverOftenItIsTried`.
With several groups, it costs each logon two queries and a pass through the key's range for each group. A key from before the upgrade needs one more logon with every group.
