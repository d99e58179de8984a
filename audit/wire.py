"""The binary trading protocol, from docs/transport.md and docs/protocol.md."""

import hmac
import os

from links import HEARTBEAT_S, Closed, Link
from record import Answer, Execution, Misnumbered

REQUESTS, REPORTS, LOGON, LOGGED_ON, CLOSED = 1, 2, 3, 4, 9
ACTIONS = ("new", "cancel", "reduce", "replace", "cancel_all")
TIFS = ("gtc", "ioc", "fok", "post")
OUTCOMES = ("accepted", "insufficient_funds", "unknown_instrument", "invalid_price", "invalid_quantity", "cancel_only",
            "halted", "account_stopped", "rate_limited", "too_many_orders", "overloaded", "too_old", "skips_ahead",
            "other_content")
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
    if request.action in ("new", "replace"):
        head |= TIFS.index(request.tif) << 3 | request.buy << 5
        rest = [request.price, request.quantity]
    if request.action == "reduce":
        rest = [request.quantity]
    if request.action in ("cancel", "reduce", "replace"):
        rest.append(request.target)
    return encode(head, request.account, request.number, request.instrument, *rest)


def decode_report(data):
    """Returns the account, the report's number or 0, and its body."""
    account, head, number, request, *rest = decode(data)
    kind = head & 15
    if kind == 0:
        return account, number, Answer(request, "accepted", *rest)
    if kind == 1:
        return account, number, Answer(request, OUTCOMES[rest[0]])
    if kind == 5:
        return account, number, Execution("missed", request, *rest)
    if kind == 6:
        return account, 0, Answer(request, OUTCOMES[rest[0]], *rest[1:])
    if kind == 7:
        return account, 0, Misnumbered(request, OUTCOMES[rest[0]], rest[1])
    take = iter(rest).__next__
    instrument, price, lots = take(), take(), take()
    still_open = 0 if kind == 3 else take()
    filled, improvement = (take(), take()) if head & 64 else (0, 0)
    maker = bool(head & 32)
    beat = take() if kind == 2 and not maker else 0
    distance = 0 if kind == 2 else take()
    return account, number, Execution(("fill", "cancelled", "reduced")[kind - 2], request, instrument, bool(head & 16),
                                      price, lots, still_open, filled, improvement, maker, beat,
                                      distance and request + distance - 1)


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

    def __init__(self, address, authority, key):
        super().__init__(address, authority)
        self.beating = False
        name, secret = key.rsplit(":", 1)
        hello = b"KSTL\1\1" + os.urandom(16) + name.encode()
        challenge = self._exchange(hello)

        def signed(kind):
            return kind + hmac.digest(bytes.fromhex(secret), kind + hello + challenge, "sha256")

        if self._exchange(signed(b"\2")) != signed(b"\3"):
            raise ConnectionError("the handshake failed")

    def log_on(self, client, attempt, take_over, last_report, stream_id):
        """Returns the account's last request, and the stream ID."""
        self.send(encode(LOGON, 1, client << 24 | attempt, take_over, 1, last_report, stream_id, 0,
                         int(HEARTBEAT_S * 1000)))
        self.beating = True
        while True:
            frame = self.receive(0.1)
            if frame and frame[0] == LOGGED_ON:
                last_request, _, stream_id = decode(frame[1:])
                return last_request, stream_id

    def send(self, frame):
        self.write(len(frame).to_bytes(4, "big") + frame)

    def send_requests(self, requests):
        for start in range(0, len(requests), 200):  # A trader's frame holds 16 KiB.
            self.send(bytes([REQUESTS]) + b"".join(map(encode_request, requests[start:start + 200])))

    def receive_reports(self, wait):
        """The stream ID or None, and the (account, number, body) of each report that has come after one wait."""
        frame = self.receive(wait)
        if frame and frame[0] != REPORTS:
            raise Closed("unexpected", f"a frame with tag {frame[0]}")
        return decode_reports(frame) if frame else (None, [])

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
