# A drop copy skipped kept reports, or missed some in silence (fix-2, fix-14, D14)

**Found by** a model that tested FIX. The silent reconnect was in the manual.

**How it showed.** Once an account's first report was trimmed, 8015=0 gave none of 40 kept reports. The News promised statuses, and none came. Without 8015, a reconnect missed reports with no word.

**Cause.** After a gap, delivery went on from the snapshot, which suits a trader but not a record of fills. Statuses were made only from tickets, which a drop copy lacks.

**Fix.** A drop copy goes on from the first kept report. Every open order of a snapshot gets a status, in a trading session too. A logon without 8015 gets News `Reports skipped` and the same statuses. 8015=0 is taken after a restore, and an OrderID has its report's generation. A drop copy's status has an ExecID that ends with the report to resume from, so programs that store their last ExecID still work.

**Test.** `TraderPortTest.aDropCopyGetsAllThatIsKeptAfterTheSnapshot`, `DropCopyTest`, `RebuiltAccountTest`, `FixSessionTest.afterLostReportsAnotherProtocolsOrderGetsAStatusToo`.

**Cost.** A drop copy without 8015 now starts with a News and one message for each open order.

**Not chosen.** Replaying all that is kept by default would have firms that follow the old manual book fills twice. Storing a drop copy's position needs a session for each reader, which a watch key does not name. Traders and other watchers still go on from the snapshot: theirs has balances, which replayed fills would count twice.
