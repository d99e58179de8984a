# The first group owns a market's settings

**The problem.** A command carried each setting to each order-management group in turn, and `auction`, `resume` and `change-tick` were several settings in a row. The command was the replication protocol, and it can die.
A model that tested the rules found four wrong answers from that one cause ([phase](bug-rules-1-returning-group-kept-the-auction.md), [listing](bug-rules-7-closed-listing-shown-open.md), [repeat](bug-rules-3-repeated-listing-halted.md), [resume](bug-rules-2-resume-needed-every-group.md)).

**The decision.** Under rules 6, `oms-1` decides each command in one entry (`Open`, `Relist`, and the older single settings), and numbers the resulting `Settings`. They travel two ways: through matching, which keeps the latest and tells every group that it knows or meets,
and by the command, as `CopySettings`. A group keeps the highest version, so neither order nor repeats matter. Trading states stay with matching, since any group must be able to halt.

| Option | Verdict |
| --- | --- |
| Have `setup` mend and `verify` compare, and no more | Traders would be told a wrong phase until somebody ran it. Both were added as well |
| Pass settings only through matching | `fees` and `limits` would need matching to be up, and the command would have to poll each group |
| No versions, with matching's order as the truth | The venue's defaults go through every matching group, and a slow one would bring an old value back |
| A new kind of directive and notice | A replica of 0.5.0 passes over a directive that it cannot read, and stops at such a notice. So the settings are a later section of the existing question and answer, which older readers ignore |
| Have only `oms-1` ease a state | Then nothing could stand behind a halt that waits in another group, and a resume that succeeded could be undone |
| Pass listings through matching too | A group has no stream to a matching group until it lists an instrument there. A listing is still copied by the command, now with its state and after its settings |
| `change-tick` in two entries, to read the reference in between | The second can be refused after the first has destroyed the book. Matching now recounts the reference itself |

**The upgrade.** Either side may start rules 6 first, so `oms-1` sends all its settings both at its own start and when a receipt first shows a matching group's. The others ask at their own start. That also mends groups which 0.5.0 left differing.
Until a group has rules 6, commands treat it as before, and `change-tick` is refused.

**Costs.** A change of settings takes one more sequence number in matching, and writes a line into each other group's history. An order's path gains one test, for stop orders only.

**What stays.** A halt that waits in one group still beats a resume that never reached that group. Matching cannot tell it from a halt that was asked for after the resume, which the manual promises will win.

**Tests.** `InterruptedCommandsTest` kills 16 commands after each of their calls, with and without `oms-2`, and repeats them. `SharedSettingsTest` has the machines alone, and the upgrade in every order.
