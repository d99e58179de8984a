# R31: for 5 s after rules 4 started, the bus confirmed consumers' changes without a copy

Found by a model in the simulator, while it staged [R30](bug-r30-recall-before-the-log-is-applied.md).

**How it showed.** In a cluster that was 4 s old, a confirmed retirement went with the bus's tail. The copy in `oms-1` was empty.

**Cause.** The bus's leader had asked `oms-1` just before that started its rules. It went by the answer, that no copy is kept, for 5 s, and confirmed everything at once. An upgrade has the same moment.

**Fix.** That answer releases only the replies that were held before the question was sent.

**Cost.** While order management has older rules, an outside consumer's commit waits for one query there, or for `trim_margin_ms` while `oms-1` has no leader, as it does under rules 4.

**Test.** `FirstGroupTest.aRetirementInALostTailStandsThoughTheRulesThatCopyItHaveOnlyJustStarted`, which failed with seed 8.
