# An API whose file lacked a new group skipped fills for good

Found by a model that tested the clients and connectors.

**How it showed.** After `add-group oms`, an account of the old group never got the fill that an account of the new one had taken, and tickers lacked it.

**Cause.** The number of groups came from the file. The taker's group publishes a trade, so that fill was in a stream that was not read.

**Fix.** Each round of the follower, and each page after it has been read, asks the log for the number of groups. If the file lacks one, the calls fail at once and the node is not ready.

**Test.** `MarketHistoryTest.nothingIsServedOnceTheFileLacksAGroup`. The check of pages was seen on real processes only.
