# ground-1: in a quiet venue, a logon waits for a frozen follower

Open. Found by a model that put back a limit which had been raised after its test failed.

**How it showed.** In the simulator, the follower that a gateway reads from freezes after a second without trades. A logon then takes 710 ms. After a trade it takes under 150. Nothing is lost or answered wrongly.

**Cause**, by reading. While the stream stands still, `NearFollower` probes only every 250 ms, and takes a member for silent after two unanswered probes. A waiting logon does not hurry it.

**Not tried.** No fix was attempted. Probing at the quick pace while a logon waits would be the first.

**Test.** `SecondFollowerTest.aLogonWaitsOnlyBrieflyForAFrozenFollowerWhileNobodyTrades`, an expected failure.
With the freeze right after a trade, as the test first had it, the wait was exactly 150 ms and so would not fail steadily. Hence the quiet second.
