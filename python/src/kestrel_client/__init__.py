"""Trade on a Kestrel venue and consume its streams, over HTTP."""

from kestrel_client._api import KestrelError, RefusedError
from kestrel_client._consumer import Consumer, Page, Result, Stream, Trade
from kestrel_client._trader import Balance, Fee, OpenOrder, Order, Trader, new_id

__all__ = [
    "Balance",
    "Consumer",
    "Fee",
    "KestrelError",
    "OpenOrder",
    "Order",
    "Page",
    "RefusedError",
    "Result",
    "Stream",
    "Trade",
    "Trader",
    "new_id",
]
