"""The binary trading protocol, from docs/reference/transport.md and docs/reference/protocol.md."""

import hmac
import os
from itertools import islice

from links import HEARTBEAT_S, Closed, Link
from record import Answer, Execution, Misnumbered, Stamp

REQUESTS, REPORTS, LOGON, LOGGED_ON, QUERY, REPLY, CLOSED = 1, 2, 3, 4, 5, 6, 9
DEADLINE_PREFIX = 14
ACTIONS = ("new", "cancel", "reduce", "replace", "cancel_all", "amend")
EXECUTIONS = {2: "fill", 3: "cancelled", 4: "reduced", 11: "amended"}
TIFS = ("gtc", "ioc", "fok", "post")
OUTCOMES = {**dict(enumerate((
    "accepted", "insufficient_funds", "unknown_instrument", "invalid_price", "invalid_quantity", "cancel_only",
    "halted", "account_stopped", "rate_limited", "too_many_orders", "overloaded", "too_old", "skips_ahead",
    "other_content"))), 18: "invalid_tif", 19: "expired", 20: "not_open"}
CAUSES = ("malformed", "not_allowed", "unknown_account", "revoked_key", "superseded", "ahead", "unavailable",
          "slow_reader", "silent")


def encode(*values):
    out = bytearray()
    for value in values:
        while value > 127:
            out.append(value & 127 | 128)
            value >>= 7
        out.append(value)
    return bytes(out)


def number_at(data, position):
    value = shift = 0
    while True:
        byte = data[position]
        position += 1
        value |= (byte & 127) << shift
        shift += 7
        if byte < 128:
            return value, position


def decode(data):
    """Every number in `data`. Flags and codes are below 128, so they read as numbers too."""
    values, position = [], 0
    while position < len(data):
        value, position = number_at(data, position)
        values.append(value)
    return values


def encode_request(request):
    head, rest = ACTIONS.index(request.action), []
    if request.action in ("new", "replace", "amend"):
        head |= TIFS.index(request.tif) << 3 | request.buy << 5
        rest = [request.price, request.quantity]
    if request.action == "reduce":
        rest = [request.quantity]
    if request.action in ("cancel", "reduce", "replace", "amend"):
        rest.append(request.target)
    prefix = (DEADLINE_PREFIX, request.deadline_ms) if request.deadline_ms else ()
    return encode(*prefix, head, request.account, request.number, request.instrument, *rest)


def signed(number):
    return (number + 2**63) % 2**64 - 2**63


def unzigzag(number: int) -> int:
    return number >> 1 ^ -(number & 1)


def decode_report(data):
    """Returns the account, the report's number or 0, its body and its stamp."""
    account, head, number, request, *rest = decode(data)
    fields = iter(rest)
    body = decode_body(head, request, fields.__next__)
    if head & 15 in (6, 7):
        return account, 0, body, Stamp()
    time_ms = next(fields, 0)
    if head & 15 != 2:
        return account, number, body, Stamp(time_ms)
    trade_id = "-".join(map(str, islice(fields, 3)))
    body = body._replace(fee=unzigzag(next(fields, 0)), fee_asset=next(fields, 0))
    return account, number, body, Stamp(time_ms, trade_id)


def decode_body(head, request, take):
    kind = head & 15
    if kind == 0:
        return Answer(request, "accepted", take(), take())
    if kind == 1:
        return Answer(request, OUTCOMES[take()])
    if kind == 5:
        return Execution("missed", request, take())
    if kind == 6:
        return Answer(request, OUTCOMES[take()], take(), take())
    if kind == 7:
        return Misnumbered(request, OUTCOMES[take()], take())
    instrument, price, lots = take(), take(), take()
    still_open = 0 if kind == 3 else take()
    filled, improvement = (take(), signed(take())) if head & 64 else (0, 0)
    maker = bool(head & 32) and not (kind == 3 and filled)  # There it marks an amend down to the fills.
    beat = take() if kind == 2 and not maker else 0
    distance = 0 if kind == 2 else take()
    return Execution(EXECUTIONS[kind], request, instrument, bool(head & 16), price, lots, still_open, filled,
                     improvement, maker, beat, distance and request + distance - 1)


def decode_reports(frame):
    """Returns a Reports frame's stream ID and its reports."""
    stream_id, position = number_at(frame, 1)
    reports = []
    while position < len(frame):
        end = position + 1 + frame[position]
        reports.append(decode_report(frame[position + 1:end]))
        position = end
    return stream_id, reports


class Connection(Link):
    """An authenticated connection to a gateway. It sends heartbeats while it is being read."""
    PORT = "port"

    def __init__(self, address, authority, key, heartbeat_s=HEARTBEAT_S):
        super().__init__(address, authority, heartbeat_s)
        self.beating = False
        self.reports_at_logon = None
        name, secret = key.rsplit(":", 1)
        hello = b"KSTL\2\2" + os.urandom(16) + name.encode()
        challenge = self._exchange(hello)

        def proof(kind):
            return kind + hmac.digest(bytes.fromhex(secret), kind + hello + challenge, "sha256")

        if self._exchange(proof(b"\2")) != proof(b"\3"):
            raise ConnectionError("the handshake failed")

    def log_on(self, client, attempt, take_over, last_report, stream_id, cancel_on_disconnect=False):
        """Returns the account's last request, and the stream ID. Without `last_report`, only new reports come."""
        self.send(encode(LOGON, 1, client << 24 | attempt, take_over, last_report is not None, last_report or 0,
                         stream_id, cancel_on_disconnect, int(self.heartbeat_s * 1000)))
        self.beating = True
        while True:
            frame = self.receive(0.1)
            if frame and frame[0] == LOGGED_ON:
                last_request, self.reports_at_logon, stream_id = decode(frame[1:])
                return last_request, stream_id

    def send(self, frame):
        self.write(len(frame).to_bytes(4, "big") + frame)

    def send_requests(self, requests):
        for start in range(0, len(requests), 200):  # A trader's frame holds 16 KiB.
            self.send(bytes([REQUESTS]) + b"".join(map(encode_request, requests[start:start + 200])))

    def receive_reports(self, wait):
        """The stream ID or None, and the (account, number, body, stamp) of each report that came in one wait."""
        frame = self.receive(wait)
        if frame and frame[0] != REPORTS:
            raise Closed("unexpected", f"a frame with tag {frame[0]}")
        stream_id, reports = decode_reports(frame) if frame else (None, [])
        while self._has_frame() and self.incoming[4] == REPORTS:
            stream_id, more = decode_reports(self.receive(0))
            reports += more
        return stream_id, reports

    def receive(self, wait):
        """The next frame, or None if none is whole after one wait. Also writes what is queued."""
        if self.beating and self.owes_heartbeat():
            self.send(bytes([REQUESTS]))
        if not self._has_frame():
            self.transfer(wait)
        if not self._has_frame():
            return None
        frame = self.take(4 + int.from_bytes(self.incoming[:4], "big"))[4:]
        if self.beating and frame[0] == CLOSED:
            raise Closed(CAUSES[frame[1]], frame[3:].decode(errors="replace"))
        return frame

    def _has_frame(self):
        return len(self.incoming) >= 4 + int.from_bytes(self.incoming[:4], "big")

    def _exchange(self, frame):
        self.send(frame)
        while (reply := self.receive(0.1)) is None:
            pass
        return reply
