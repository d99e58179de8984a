"""JSON over WebSocket, from docs/websocket.md and RFC 6455. It gives the same reports as the binary client."""

import base64
import json
import os
from fractions import Fraction

from links import HEARTBEAT_S, Closed, Link
from record import Answer, Execution, Misnumbered

WHOLE_TEXT = 0x81
# A mask of zeroes leaves the text as it is.
MASKED, MASK = 0x80, bytes(4)
LENGTH_BYTES = {126: 2, 127: 8}


def encode_request(request):
    message = {"type": request.action, "request": request.number, "symbol": f"I{request.instrument}"}
    if request.action in ("new", "replace"):
        message.update(side="buy" if request.buy else "sell", tif=request.tif, price=str(request.price))
    if request.action in ("new", "replace", "reduce"):
        message["quantity"] = str(request.quantity)
    if request.action in ("cancel", "reduce", "replace"):
        message["target"] = request.target
    return message


def decode_report(message):
    kind, request = message["type"], message["request"]
    if kind in ("accepted", "refused", "resent"):
        return Answer(request, message.get("outcome", kind), message.get("group", 0), message.get("sequence", 0))
    if kind == "misnumbered":
        return Misnumbered(request, message["outcome"], message["last_request"])
    instrument = int(message["symbol"][1:])
    if kind == "missed":
        return Execution(kind, request, instrument)
    buy, price, filled = message["side"] == "buy", int(message["price"]), int(message["filled"])

    def beat(field):
        return (price - Fraction(message.get(field, price))) * (1 if buy else -1)

    return Execution(kind, request, instrument, buy, price, int(message["quantity"]), int(message["open"]), filled,
                     round(beat("average_price") * filled), message.get("maker", False), int(beat("fill_price")),
                     message.get("cause", 0))


class Connection(Link):
    PORT = "websocket_port"

    def __init__(self, address, authority, key):
        super().__init__(address, authority)
        self.key, self.account = key, None
        self.write(f"GET / HTTP/1.1\r\nHost: {address[0]}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                   f"Sec-WebSocket-Key: {base64.b64encode(os.urandom(16)).decode()}\r\n"
                   "Sec-WebSocket-Version: 13\r\n\r\n".encode())
        while b"\r\n\r\n" not in self.incoming:
            self.transfer(0.1)
        if not self.take(self.incoming.index(b"\r\n\r\n") + 4).startswith(b"HTTP/1.1 101"):
            raise ConnectionError("the upgrade was refused")

    def log_on(self, client, attempt, take_over, last_report, stream_id):
        """Returns the account's last request, and the stream ID."""
        self._send({"type": "logon", "key": self.key, "client": client, "attempt": attempt, "take_over": take_over,
                    "last_report": last_report, "stream_id": stream_id, "heartbeat_ms": int(HEARTBEAT_S * 1000)})
        while True:
            message = self._receive(0.1)
            if message and message["type"] == "logged_on":
                self.account = message["account"]
                return message["last_request"], message["stream_id"]

    def send_requests(self, requests):
        for request in requests:
            self._send(encode_request(request))

    def receive_reports(self, wait):
        """The stream ID or None, and the (account, number, body) of each report that has come after one wait."""
        stream_id, reports = None, []
        while message := self._receive(wait):
            stream_id = message.get("stream_id", stream_id)
            if message["type"] != "heartbeat":
                reports.append((self.account, message.get("report", 0), decode_report(message)))
            if not self._frame():
                break
        return stream_id, reports

    def _send(self, message):
        text = json.dumps(message).encode()
        length, longer = (len(text), b"") if len(text) < 126 else (126, len(text).to_bytes(2, "big"))
        self.write(bytes([WHOLE_TEXT, MASKED | length]) + longer + MASK + text)

    def _receive(self, wait):
        if self.owes_heartbeat():
            self._send({"type": "heartbeat"})
        if not self._frame():
            self.transfer(wait)
        if not (bounds := self._frame()):
            return None
        frame = self.take(bounds[1])
        if frame[0] != WHOLE_TEXT:
            raise ConnectionError("closed")
        message = json.loads(frame[bounds[0]:])
        if message["type"] == "closed":
            raise Closed(message["cause"], message["detail"])
        return message

    def _frame(self):
        """Where the first frame's text starts and ends, if all of it has come."""
        if len(self.incoming) < 2:
            return None
        start = 2 + LENGTH_BYTES.get(self.incoming[1], 0)
        end = start + int.from_bytes(self.incoming[2:start] or self.incoming[1:2], "big")
        return (start, end) if end <= len(self.incoming) else None
