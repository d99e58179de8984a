# 1.23: a survivor that lacks only a halt or a logon is refused

**Open.** Found by a model that tested the recovery guide.

**How it shows.** `force-admission` refuses a survivor of order management that lacks only a halt, or a cancel-on-disconnect logon to an account with an older order. That leaves a restore, which loses more.

**Cause.** Both [send matching a directive](states-in-matching.md), which takes an ID of the orders stream. The survivor would give that ID to another message.

**No fix was tried.** [The same refusal for fees](bug-admin-3-survivor-lacked-only-fees.md) describes one.

**Tests.** `LostSettingsTest.aSurvivorCanDoWithoutAHalt` and `...ALogonThatCancelsOnDisconnect` are expected to fail. They show the message for matching, and do not run the command.
A fix that lets the survivor skip such messages must replace them.
