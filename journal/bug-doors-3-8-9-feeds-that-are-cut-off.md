# Feeds that were cut off went on as if they were not (doors-3, doors-8, doors-9)

**Found by** a model that tested the clients and connectors.

| ID | How it showed | Cause |
| --- | --- | --- |
| doors-3 | A feed that was paused during `change-tick` sent a `through` beyond three trades that it never sent, and a resume skipped them with no gap. One that was cut off from order management showed an empty book, and stayed ready | It followed the symbol's former instrument until order management told it of the new one. Both use one stream's IDs |
| doors-8 | While only `oms-1` was down, a feed without a copy of the listings refused every subscription | It asked no other group |
| doors-9 | A feed that was cut off from matching was ready again once its subscriptions had ended | A group with no followed book counted as led |

**Fixes.**

- Every later holder of a symbol has its own number in its `era`, so an ID of the former holder gives a gap. That replaces the special case for a change of matching group.
- A feed that has had no answer about the listings for 10 s knows no symbol. It ends its subscriptions with a gap, refuses new ones, and is not ready.
- If `oms-1` takes 250 ms, the feed asks the other groups too (`AnyGroup`). It believes one that holds accounts, and has as many instruments as it has already seen.
- A matching group counts as led only while a leader is heard.

**Cost.** Feeds serve nothing from 10 s into an outage of all order management, when no order can arrive either. After a change of tick, subscribers must send the `era`, as the manual already tells them to.

**Limit.** For those 10 s, a feed can show the former instrument's empty book, as it can show an old book when matching is out of sight. The gap follows.

**Not chosen.** A mark of the delisting in the book stream would end the subscription at once. But it needs new rules, and a feed that starts to follow later would not see it.

**Tests.** `TradesViewTest.anIdFromTheSymbolsFormerInstrumentIsAGap`, `ListingsTest.everyLaterHolder...`, and in `FeedTest`, `itLearnsTheListings...` and `itIsNotReady...`.
With the fixes undone, the first got trades in place of a gap, the second lacked the holder in the same group, and the third had every subscription refused.
