# A new `status` subscriber was first told `open` in a halt (links-2)

**Found by** a model that tested the clients and connectors.

**How it showed.** Somebody followed the book on another channel, and it was halted. A later subscription to `status` got `open`, and then the truth.

**Cause.** The book stream carries no change of state, so the book's standing dated from its last page. The view served that before its first question was answered.

**Fix.** The view has no status until matching has answered.

**Test.** `StatusViewTest`.

**Cost.** A symbol's first subscriber waits for one query to matching.
