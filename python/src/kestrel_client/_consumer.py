"""A registered consumer of results or trades."""

from collections.abc import Iterator
from decimal import Decimal
from typing import Generic, Literal, TypeVar

import msgspec

from kestrel_client._api import Client


class Trade(msgspec.Struct, frozen=True, gc=False):
    id: int
    trade_id: str
    group: int
    result_id: int
    instrument: int
    symbol: str
    price: Decimal
    quantity: Decimal
    buyer: int
    seller: int
    maker_fee_units: int
    taker_fee_units: int
    # A trade of release 0.1.0 has none of the rest.
    time: int | None = None
    buyer_order: int | None = None
    seller_order: int | None = None
    taker_side: Literal["buy", "sell"] | None = None
    auction: bool = False


class Result(msgspec.Struct, frozen=True, gc=False):
    """Its `kind` decides which of the optional fields it has."""

    id: int
    kind: Literal["fill", "cancelled", "reduced", "amended", "missed"]
    sequence: int
    instrument: int
    symbol: str
    account: int
    request: int
    time: int | None = None
    quantity: Decimal | None = None
    price: Decimal | None = None
    open: Decimal | None = None
    reason: str | None = None
    trade_id: str | None = None
    taker_side: Literal["buy", "sell"] | None = None
    auction: bool = False
    maker_account: int | None = None
    maker_request: int | None = None
    maker_bps: Decimal | None = None
    taker_bps: Decimal | None = None


M = TypeVar("M", Trade, Result)


class Page(msgspec.Struct, Generic[M], frozen=True):
    messages: list[M]
    next: str
    """Store it with the messages' effects, and pass it as `after` to go on from there."""


class Stream(msgspec.Struct, frozen=True):
    stream: str
    trimmed_id: int
    last_id: int
    committed_id: int | None = None
    """None unless this consumer is registered on it."""


class _Commit(msgspec.Struct):
    committed_id: int


class _Streams(msgspec.Struct):
    streams: list[Stream]


class Consumer(Client):
    """Reads with a read key whose name an operator has registered.

    A reading yields pages without end, with each message once and in order. It starts after a page's `next` or a
    message's ID, and by default after the last commit. A page is empty if nothing came in `wait` seconds.
    """

    def trades(
        self, group: int = 1, *, after: str | int | None = None, limit: int | None = None, wait: float = 5
    ) -> Iterator[Page[Trade]]:
        """Those that one order-management group publishes."""
        return self._pages(f"trades-{group}", Page[Trade], after, limit, wait)

    def results(
        self, group: int = 1, *, after: str | int | None = None, limit: int | None = None, wait: float = 5
    ) -> Iterator[Page[Result]]:
        """Those of one matching group."""
        return self._pages(f"results-{group}", Page[Result], after, limit, wait)

    def commit(self, page: Page[M]) -> None:
        """Lets the venue delete this page and all before it. Call it once their effects are durable."""
        self._call("POST", "commit", {"next": page.next}, _Commit)

    def streams(self) -> list[Stream]:
        return self._call("GET", "streams", {}, _Streams).streams

    def _pages(
        self, stream: str, kind: type[Page[M]], after: str | int | None, limit: int | None, wait: float
    ) -> Iterator[Page[M]]:
        while True:
            fields = {"stream": stream, "after": after, "limit": limit, "wait_ms": round(wait * 1000)}
            page = self._call("GET", "messages", fields, kind, wait)
            after = page.next
            yield page
