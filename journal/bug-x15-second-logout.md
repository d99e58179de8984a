# A firm's answer to the gateway's Logout got another Logout

Found by a model that tested real processes.

**Cause.** `Engine.holdIfLogout` held every Logout back until the requests before it were applied, and then answered it, even if it was itself an answer.

**Fix.** Once the gateway has sent its Logout, the firm's goes straight to QuickFIX/J, which disconnects. Requests before it still leave first.
Reading the fix showed a second way there: a held Logout whose own SendingTime is too old has the library send a Logout at once. So the answer is left out then too.

**Tests**, both seen to fail before: `EngineTest.theAnswerToTheGatewaysLogoutEndsTheSessionInSilence` and `aLogoutThatIsItselfTooOldGetsOneLogout`.
