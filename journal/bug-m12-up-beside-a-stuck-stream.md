# M12: `up` succeeded beside a stuck stream

Suspected by a model that read the code of 0.3.0.

**Cause.** It waited 10 s for streams to flow, and ignored the outcome.

**Fix.** It fails and names the stream: after those 10 s if there is an alarm, and otherwise after 30 s more. Two cases still succeed, because `up` is
a step of their recovery: a venue that is halted, and a stream that waits for `repair-bus`. The table that it prints shows the alarm. A model that tested
this found that `up` still failed where only the results needed the repair, since the trades wait for them. Those are now excused too.

**Test.** `GrowthTest.aGroupThatCannotBeAddedLeavesTheFileAloneAndUpFailsBesideAStuckStream`, and `StartupTest`.
