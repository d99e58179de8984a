"""A shared account's requests and questions."""

import secrets
import time
from collections.abc import Iterator, Mapping
from decimal import Decimal
from typing import Literal
from uuid import UUID

import msgspec

from kestrel_client._api import Client, KestrelError, exact

Side = Literal["buy", "sell"]
Amount = Decimal | int | str


class Fee(msgspec.Struct, frozen=True):
    asset: str
    amount: Decimal
    """A rebate is negative."""


class Order(msgspec.Struct, frozen=True):
    """One that is pending or refused has little more than its status."""

    client_order_id: UUID
    status: Literal["pending", "open", "filled", "cancelled", "refused"]
    order: int | None = None
    """Its number, which streams give."""
    symbol: str | None = None
    side: Side | None = None
    price: Decimal | None = None
    open: Decimal = Decimal(0)
    filled: Decimal = Decimal(0)
    average_price: Decimal | None = None
    fees: tuple[Fee, ...] = ()
    reason: str | None = None


class OpenOrder(msgspec.Struct, frozen=True):
    order: int
    symbol: str
    side: Side
    order_type: str
    open: Decimal
    filled: Decimal
    price: Decimal | None = None
    stop_price: Decimal | None = None
    client_order_id: str | None = None
    """An order from before the account was shared may have any text, or none."""


class Balance(msgspec.Struct, frozen=True):
    asset: str
    available: Decimal
    frozen: Decimal


class _Committed(msgspec.Struct):
    client_order_id: UUID


class _Lookup(Order, frozen=True):
    """An order, or a search that has yet to find it."""

    status: Literal["pending", "open", "filled", "cancelled", "refused", "searching"]  # type: ignore[assignment]
    next: str | None = None


class _Balances(msgspec.Struct):
    balances: list[Balance]


class _OpenOrders(msgspec.Struct):
    orders: list[OpenOrder]
    next: str
    more: bool


def new_id() -> UUID:
    """A client order ID, dated by this host's clock."""
    # Libraries keep their IDs in order by dating them ahead, which would move a request's deadline.
    dated = (time.time_ns() // 1_000_000) << 80 | 7 << 76 | secrets.randbits(12) << 64
    return UUID(int=dated | 0b10 << 62 | secrets.randbits(62))


class Trader(Client):
    """Trades with a shared account's trade key.

    A request returns its ID once matching has committed it. Every retry has the same ID, so it takes effect once at
    most. To keep that across a crash of your own, store a `new_id()` first and pass it as `client_order_id`.
    """

    def place(
        self,
        symbol: str,
        side: Side,
        *,
        quantity: Amount | None = None,
        price: Amount | None = None,
        tif: Literal["gtc", "ioc", "fok", "post"] | None = None,
        market: bool = False,
        cash: Amount | None = None,
        stop_price: Amount | None = None,
        expires_ms: int | None = None,
        self_trade: str | None = None,
        valid_ms: int | None = None,
        client_order_id: UUID | None = None,
    ) -> UUID:
        terms = {
            "symbol": symbol,
            "side": side,
            "quantity": exact("quantity", quantity),
            "price": exact("price", price),
            "tif": tif,
            "market": market or None,
            "cash": exact("cash", cash),
            "stop_price": exact("stop_price", stop_price),
            "expires_ms": expires_ms,
            "self_trade": self_trade,
            "valid_ms": valid_ms,
        }
        return self._request("orders", terms, client_order_id)

    def amend(
        self,
        target: UUID | str,
        symbol: str,
        *,
        quantity: Amount,
        price: Amount,
        tif: Literal["gtc", "post"] | None = None,
        client_order_id: UUID | None = None,
    ) -> UUID:
        """`quantity` is the new total, fills included. The order keeps the ID that placed it."""
        terms = {
            "target": str(target),
            "symbol": symbol,
            "quantity": exact("quantity", quantity),
            "price": exact("price", price),
            "tif": tif,
        }
        return self._request("amend", terms, client_order_id)

    def cancel(self, target: UUID | str, *, client_order_id: UUID | None = None) -> UUID:
        """The order may still fill first."""
        return self._request("cancel", {"target": str(target)}, client_order_id)

    def cancel_all(self, symbol: str | None = None, *, client_order_id: UUID | None = None) -> UUID:
        return self._request("cancel-all", {"symbol": symbol}, client_order_id)

    def order(self, client_order_id: UUID | str) -> Order:
        """Finds an order, open or long closed."""
        after = None
        while True:
            found = self._call("GET", "order", {"client_order_id": client_order_id, "after": after}, _Lookup)
            if found.status != "searching":
                return msgspec.convert(found, Order, from_attributes=True)
            after = found.next

    def open_orders(self) -> Iterator[OpenOrder]:
        page = _OpenOrders([], "0", more=True)
        while page.more:
            page = self._call("GET", "orders", {"after": page.next}, _OpenOrders)
            yield from page.orders

    def balances(self) -> dict[str, Balance]:
        return {held.asset: held for held in self._call("GET", "balances", {}, _Balances).balances}

    def _request(self, path: str, terms: Mapping[str, object], given: UUID | None) -> UUID:
        request = given or new_id()
        try:
            self._call("POST", path, {**terms, "client_order_id": str(request)}, _Committed)
        except KestrelError as error:
            error.client_order_id = request
            raise
        return request
