# While only oms-1 was down, the API gave no books or balances (links-14)

**Found by** a model that tested the clients and connectors.

**How it showed.** Books, and the balances and orders of oms-2's accounts, got 503 while those accounts went on trading.

**Cause.** Instruments and assets were read only from the first group.

**Fix.** If that has not answered in 250 ms, any group that holds accounts will do. Each has every change whose command has returned.

**Test.** `ApiOutageTest`.

**Cost.** In such an outage, calls wait 250 ms about once a second.

Feeds had [the same bug](bug-doors-3-8-9-feeds-that-are-cut-off.md).
