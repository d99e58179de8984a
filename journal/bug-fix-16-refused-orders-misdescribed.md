# Refused orders were left out or misdescribed (fix-16)

**Found by** a model that tested FIX.

**How it showed.** A drop copy lacked an order for an unknown symbol, and showed a limit order with a price off the tick as a market order. WebSocket's `refused` had the whole quantity as `open`.

**Cause.** A refusal described an order only by its instrument, and a price of zero stands both for a market order and for one that could not be counted. WebSocket wrote a refusal like an acceptance.

**Fix.** Under rules 6 a bit of the refusal says that it was an order for no listed instrument. A drop copy reports that with the Symbol `[N/A]`, and leaves out OrdType wherever it cannot know it. `refused` has `open` 0, and the size in `quantity`.

**Test.** `DropCopyTest`.

**Cost.** A program that read a refused order's size from `open` must read `quantity`.
