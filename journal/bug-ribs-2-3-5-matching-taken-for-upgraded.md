# A matching group that had never answered was taken for upgraded (ribs-2, ribs-3, ribs-5)

**Found by** a model that tested the fixes of [J17](bug-j17-small-cash-buy-too-large.md) and [C4](bug-c4-j5-halt-waits-in-another-group.md) in a rolling upgrade. No release had these.

| ID | How it showed | Cause |
| --- | --- | --- |
| ribs-2 | A buy by cash stayed open for good, with its funds frozen | It was left to a group of 0.5.0 to reduce. Only a group that had answered counted as older |
| ribs-5 | The replicas of a half-upgraded matching group diverged | For the same reason it was sent a roll call, which only its new members relayed |
| ribs-3 | A resume succeeded, and an earlier halt undid it | A group that was known to be older was left out of the call, so nobody was waited for |

**Fix.** Both wait until a receipt has shown rules 6. A call that cannot be sent counts as unanswered.

**Test.** `OlderMatchingTest`.

**Cost.** Until matching is upgraded, such a buy is refused as in 0.5.0, and a resume through one of several groups opens the books but fails.
