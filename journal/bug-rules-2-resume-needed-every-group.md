# `resume --instrument` opened nothing while a group was away

Found by a model that tested the trading rules. The command failed after 30 s, and the instrument stayed halted for all.

**Cause.** It first asked every group for its phase. A model that tested reports saw the other side of the same steps: `auction` on a delisted instrument was refused only after it had changed the phase.

**Fix.** `OmsChange.Open` checks, sets the phase and opens in one entry of `oms-1`. The other groups are asked afterwards.

**Tests.** `InterruptedCommandsTest`, `SharedSettingsTest.aRefusedAuctionLeavesThePhase`.
