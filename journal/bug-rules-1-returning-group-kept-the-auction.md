# A group that was away went on saying "auction"

Found by a model that tested the trading rules. With `oms-2` stopped, `resume --instrument` ended an auction. Back again, `oms-2` told its traders `auction` while their orders traded at once.

**Cause.** Other groups learned a phase, band, size or delisting only from the command.

**Fix.** Now [the first group owns the settings](settings-have-one-owner.md), and matching passes them on. `verify` compares the groups.

**Tests.** `SharedSettingsTest.theSecondGroupLearnsEverySettingUnaided`, `InterruptedCommandsTest`.
