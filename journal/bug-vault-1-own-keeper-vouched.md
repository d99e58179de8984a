# vault-1: after a promotion in a switchover, the old site's own keeper vouched for it

Found by a model that tested the fixes to sites and recovery. The old site was lost in a switchover, and the new one promoted. The old one booted with its keeper, could not hear the other, and confirmed a deposit.

**Cause.** Any keeper's answer counted as proof. The switchover's file lets both the leaving replicas and their own site's keeper start.

**Fix.** A leaving replica takes no word from that keeper. One of the new site still takes its own keeper's, which a promotion ends.

**Test.** `SiteReturnTest.aReplicaThatASwitchoverLeaves*`.
