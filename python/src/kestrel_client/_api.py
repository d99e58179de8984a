"""Calls to a venue's API nodes, repeated until one gives an answer."""

import os
from collections.abc import Mapping, Sequence
from decimal import Decimal
from functools import partial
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


class _Named(msgspec.Struct):
    client_order_id: str | None = None


class Client:
    """One key's connections. Any thread may use them, and a forked process gets its own."""

    def __init__(
        self, urls: str | Sequence[str], key: str, *, ca_file: str | None = None, patience: float = 60
    ) -> None:
        """`urls` are as `add-api` prints them. A call goes from one to the next for `patience` seconds."""
        self._urls = [url.rstrip("/").removesuffix("/v1") for url in ([urls] if isinstance(urls, str) else urls)]
        if not self._urls or not all(url.startswith(("http://", "https://")) for url in self._urls):
            raise ValueError(f"give one or more URLs such as http://127.0.0.1:7041/v1/, not {urls!r}")
        self._turn = 0
        self._patience = patience
        self._new_pool = partial(
            urllib3.PoolManager,
            headers={"Authorization": f"Bearer {key.strip()}", "Content-Type": "application/json"},
            ca_certs=ca_file,
            retries=False,
            maxsize=4,
        )
        self._pid_and_pool = os.getpid(), self._new_pool()

    def close(self) -> None:
        self._pool().clear()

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
        answered: T = retrying(self._attempt, method, path, given, answer, wait)
        return answered

    def _pool(self) -> urllib3.PoolManager:
        if self._pid_and_pool[0] != os.getpid():
            self._pid_and_pool = os.getpid(), self._new_pool()
        return self._pid_and_pool[1]

    def _attempt(self, method: str, path: str, fields: Mapping[str, object], answer: type[T], wait: float) -> T:
        turn = self._turn
        url = f"{self._urls[turn]}/v1/{path}"
        timeout = urllib3.Timeout(connect=_CONNECT_SECONDS, read=wait + _ANSWER_SECONDS)
        try:
            if method == "GET":
                query = {name: str(value) for name, value in fields.items()}
                response = self._pool().request(method, url, fields=query, timeout=timeout)
            else:
                response = self._pool().request(method, url, body=msgspec.json.encode(fields), timeout=timeout)
            return _answer_in(url, response, answer, fields.get("client_order_id"))
        except urllib3.exceptions.HTTPError as cause:
            self._turn = (turn + 1) % len(self._urls)
            raise KestrelError(f"{url}: {cause}", 0, "unreachable") from cause
        except KestrelError as error:
            if error.status == 0 or error.status >= 500:
                self._turn = (turn + 1) % len(self._urls)
            raise


def exact(name: str, value: Decimal | int | str | None) -> str | None:
    """A plain decimal, as the API wants it."""
    if isinstance(value, float):
        raise TypeError(f"{name} must be a Decimal, an int or a str, since a float is not exact")
    return format(value, "f") if isinstance(value, Decimal) else None if value is None else str(value)


def _answer_in(url: str, response: urllib3.BaseHTTPResponse, answer: type[T], own_id: object) -> T:
    """Only an API's answer to this very call counts. A proxy's page with status 200 is as no answer."""
    try:
        named = own_id and msgspec.json.decode(response.data, type=_Named).client_order_id
        if named and str(named).lower() != str(own_id).lower():
            raise KestrelError(f"{url} gave the answer to another request, {named}", 0, "unreachable")
        if response.status == 200:
            # Numbers that may pass 2^53 come as strings.
            return msgspec.json.decode(response.data, type=answer, strict=False)
        failure = msgspec.json.decode(response.data, type=_Failure)
    except (msgspec.DecodeError, UnicodeDecodeError) as cause:
        status = 0 if response.status == 200 else response.status
        message = f"{url} gave {response.status}, but not as an API does: {cause}"
        raise KestrelError(message, status, "unreachable") from cause
    raise (RefusedError if failure.final else KestrelError)(failure.error, response.status, failure.code)


def _is_passing(error: BaseException) -> bool:
    return (
        isinstance(error, KestrelError)
        and not isinstance(error, RefusedError)
        and (error.status in (0, 429) or error.status >= 500)
    )
