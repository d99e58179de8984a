# `change-tick --lot` raised the greatest quantity

Found by a model that tested the trading rules. A limit of 5 became 100 with a lot of 100. The same model once saw the command delist an instrument and then fail to list its successor, with `record_bytes` full.

**Cause.** Zero stands for no limit, so the command rounded a limit of zero lots up to one. And it delisted in one entry and listed in another.

**Fix.** `OmsChange.Relist` does all of it in one entry of `oms-1`, after every check, and refuses a limit that leaves no quantity. Two at once can no longer choose one number. The wait between the two steps had been for resends by symbol, which `Spellings` recognises anyway.

**Tests.** `SharedSettingsTest.aChangeOfTick*`, `InterruptedCommandsTest`.
