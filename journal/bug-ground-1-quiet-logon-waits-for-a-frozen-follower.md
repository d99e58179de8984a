# ground-1: in a quiet venue, a logon waits for a frozen follower

Fixed. Found by a model that put back a limit which had been raised after its test failed.

**How it showed.** In the simulator, the follower that a gateway reads from freezes after a second without trades. A logon then takes 710 ms. After a trade it takes under 150. Nothing is lost or answered wrongly.

**Cause**, by reading. While the stream stands still, `NearFollower` probes only every 250 ms, and takes a member for silent after two unanswered probes. A waiting logon does not hurry it.

**Fix.** Each change of a reading's accounts starts the quick probes again, which then slow down as they do after a trade. It costs a dozen small probes of each member for a logon in a quiet venue, and none while reports flow.

**Test.** `SecondFollowerTest.aLogonWaitsOnlyBrieflyForAFrozenFollowerWhileNobodyTrades`, which was an expected failure.
With the freeze right after a trade, as the test first had it, the wait was exactly 150 ms and so would not fail steadily. Hence the quiet second.
