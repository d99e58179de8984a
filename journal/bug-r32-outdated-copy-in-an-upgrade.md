# R32: during an upgrade, an outdated copy of the consumers was believed

Found by a model that tested the fixes of [R30](bug-r30-recall-before-the-log-is-applied.md) and R31, on real processes.

**How it showed.** `oms-1` had rules 4, and an upgraded member of the bus had led once, so `oms-1` had a copy of the consumers. A leader of 0.3.0 then confirmed a retirement.
The upgraded member rebooted and led again, and the consumer was registered once more. No tail had been lost.

**Cause.** A leader of 0.3.0 leaves the copy as it is, and before its rules 4 the bus remembers no retirement. So a rebooted member takes the difference for a lost tail.
The same model showed worse: if the name had been registered again, its new holder got the old one's cursor, and skipped IDs 11 to 18.

**Fix, in part.** Until the bus has started rules 4, the copy has names and no cursors. A tail that is lost meanwhile moves cursors back, as it did in 0.3.0.

**Since rules 5.** Nodes of 0.3.0 are refused, and `oms-1` [takes over the names](consumer-names.md) only once every member of the bus knows those rules. So no leader can leave a list outdated any more.

**What is left** is a copy that is outdated already: a cluster that was stopped halfway from 0.3.0 to 0.4.0, after such a retirement, and is then rebooted into a later release. The name holds the trim until it is retired again. Under the older rules, a bus that has retired a name and one that has lost its registration have the same state.
Ignoring such a copy would close this, but a lost tail would then forget a consumer and trim what it has not read, which is worse.

**No fix is possible** that loses nothing. Both states were written by released versions, and these ways to tell them apart fail on paper:

| Way | Why not |
| --- | --- |
| Note retirements while the bus's log is replayed | A snapshot has replaced the entry, and keeps no trace of it |
| Compare how far the log and the copy had come | The copy names no place in the log |
| Drop a name whose stream has been trimmed since | The copy has no cursor under those rules, and a bus of 0.3.0 that lost the name trimmed too |

**Tests.** `ConsumerListTest`, whose last case is expected to fail.
