"""Calls to a venue's API nodes, repeated until one gives an answer."""

from collections.abc import Mapping, Sequence
from decimal import Decimal
from typing import Self, TypeVar
from uuid import UUID

import msgspec
import tenacity
import urllib3

T = TypeVar("T")

_CONNECT_SECONDS = 2.0
# An API gives up on the venue after 5 s, and an order is valid for 10 s.
_ANSWER_SECONDS = 7.0


class KestrelError(Exception):
    """A call has failed. Unless this is a `RefusedError`, it may have taken effect, or may yet."""

    def __init__(self, message: str, status: int, code: str) -> None:
        super().__init__(message, status, code)
        self.status = status
        """The HTTP status, or 0 if no API answered."""
        self.code = code
        self.client_order_id: UUID | None = None
        """That of a trader's request, with which to send it again or to look it up."""

    def __str__(self) -> str:
        return f"{self.code}: {self.args[0]}"


class RefusedError(KestrelError):
    """The call has had no effect, and repeating it is of no use."""


class _Failure(msgspec.Struct):
    error: str
    code: str
    final: bool


class Client:
    """One key's connections. Any thread may use them."""

    def __init__(
        self, urls: str | Sequence[str], key: str, *, ca_file: str | None = None, patience: float = 60
    ) -> None:
        """`urls` are as `add-api` prints them. A call goes from one to the next for `patience` seconds."""
        self._urls = [url.rstrip("/").removesuffix("/v1") for url in ([urls] if isinstance(urls, str) else urls)]
        if not self._urls or not all(url.startswith(("http://", "https://")) for url in self._urls):
            raise ValueError(f"give one or more URLs such as http://127.0.0.1:7041/v1/, not {urls!r}")
        self._turn = 0
        self._patience = patience
        self._pool = urllib3.PoolManager(
            headers={"Authorization": f"Bearer {key.strip()}", "Content-Type": "application/json"},
            ca_certs=ca_file,
            retries=False,
            maxsize=4,
        )

    def close(self) -> None:
        self._pool.clear()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _call(self, method: str, path: str, fields: Mapping[str, object], answer: type[T], wait: float = 0) -> T:
        given = {name: value for name, value in fields.items() if value is not None}
        retrying = tenacity.Retrying(
            retry=tenacity.retry_if_exception(_is_passing),
            wait=tenacity.wait_random_exponential(multiplier=0.05, max=1),
            stop=tenacity.stop_after_delay(self._patience),
            reraise=True,
        )
        body = retrying(self._attempt, method, path, given, wait)
        # Numbers that may pass 2^53 come as strings.
        return msgspec.json.decode(body, type=answer, strict=False)

    def _attempt(self, method: str, path: str, fields: Mapping[str, object], wait: float) -> bytes:
        turn = self._turn
        url = f"{self._urls[turn]}/v1/{path}"
        timeout = urllib3.Timeout(connect=_CONNECT_SECONDS, read=wait + _ANSWER_SECONDS)
        try:
            if method == "GET":
                query = {name: str(value) for name, value in fields.items()}
                response = self._pool.request(method, url, fields=query, timeout=timeout)
            else:
                response = self._pool.request(method, url, body=msgspec.json.encode(fields), timeout=timeout)
        except urllib3.exceptions.HTTPError as cause:
            self._turn = (turn + 1) % len(self._urls)
            raise KestrelError(f"{url}: {cause}", 0, "unreachable") from cause
        if response.status == 200:
            return response.data
        if response.status >= 500:
            self._turn = (turn + 1) % len(self._urls)
        raise _error_of(url, response)


def exact(name: str, value: Decimal | int | str | None) -> str | None:
    """A plain decimal, as the API wants it."""
    if isinstance(value, float):
        raise TypeError(f"{name} must be a Decimal, an int or a str, since a float is not exact")
    return format(value, "f") if isinstance(value, Decimal) else None if value is None else str(value)


def _error_of(url: str, response: urllib3.BaseHTTPResponse) -> KestrelError:
    try:
        failure = msgspec.json.decode(response.data, type=_Failure)
    except msgspec.DecodeError:
        return KestrelError(f"{url} gave {response.status}, but not as an API does", response.status, "unreachable")
    return (RefusedError if failure.final else KestrelError)(failure.error, response.status, failure.code)


def _is_passing(error: BaseException) -> bool:
    return (
        isinstance(error, KestrelError)
        and not isinstance(error, RefusedError)
        and (error.status in (0, 429) or error.status >= 500)
    )
