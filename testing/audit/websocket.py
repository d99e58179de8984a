"""JSON over WebSocket, from docs/trading/websocket.md and RFC 6455. It gives the same reports as the binary client."""

import base64
import json
import os

from links import HEARTBEAT_S, Closed, Link
from record import Answer, Execution, Misnumbered, Stamp
from venue import ASSETS, BY_SYMBOL, EVERY, LISTINGS, decimal, multiple

WHOLE_TEXT = 0x81
# A mask of zeroes leaves the text as it is.
MASKED, MASK = 0x80, bytes(4)
LENGTH_BYTES = {126: 2, 127: 8}


def encode_request(request):
    message = {"type": request.action, "request": request.number}
    terms = LISTINGS.get(request.instrument, LISTINGS[1]._replace(symbol="UNLISTED"))
    if request.instrument != EVERY:
        message["symbol"] = terms.symbol
    if request.action in ("new", "replace"):
        message["side"] = "buy" if request.buy else "sell"
    if request.action in ("new", "replace", "amend"):
        message.update(tif=request.tif, price=decimal(request.price, terms.tick))
    if request.action in ("new", "replace", "amend", "reduce"):
        message["quantity"] = decimal(request.quantity, terms.lot)
    if request.action in ("cancel", "reduce", "replace", "amend"):
        message["target"] = request.target
    if request.deadline_ms:
        message["deadline_ms"] = request.deadline_ms
    if request.client_order_id:
        message["client_order_id"] = request.client_order_id
    return message


def decode_stamp(message):
    return Stamp(message.get("time_ms", 0), message.get("trade_id", ""))


def decode_report(message):
    kind, request = message["type"], message["request"]
    if kind in ("accepted", "refused", "resent"):
        return Answer(request, message.get("outcome", kind), message.get("group", 0), message.get("sequence", 0))
    if kind == "misnumbered":
        return Misnumbered(request, message["outcome"], message["last_request"])
    instrument = BY_SYMBOL[message["symbol"]]
    if kind == "missed":
        return Execution(kind, request, instrument)
    terms, buy = LISTINGS[instrument], message["side"] == "buy"
    price, fee_asset = multiple(message["price"], terms.tick), message.get("fee_asset", 0)
    lots, still_open, filled = (multiple(message[field], terms.lot) for field in ("quantity", "open", "filled"))

    def beat(field):
        return (price - multiple(message.get(field, message["price"]), terms.tick)) * (1 if buy else -1)

    return Execution(kind, request, instrument, buy, price, lots, still_open, filled,
                     round(beat("average_price") * filled), message.get("maker", False), beat("fill_price"),
                     message.get("cause", 0), multiple(message.get("fee", 0), f"1e-{ASSETS[fee_asset][1]}"), fee_asset)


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
        self.send({"type": "logon", "key": self.key, "client": client, "attempt": attempt, "take_over": take_over,
                    "last_report": last_report, "stream_id": stream_id, "heartbeat_ms": int(HEARTBEAT_S * 1000)})
        while True:
            message = self.receive(0.1)
            if message and message["type"] == "logged_on":
                self.account = message["account"]
                return message["last_request"], message["stream_id"]

    def send_requests(self, requests):
        for request in requests:
            self.send(encode_request(request))

    def receive_reports(self, wait):
        """The stream ID or None, and the (account, number, body, stamp) of each report that came in one wait."""
        stream_id, reports = None, []
        while message := self.receive(wait):
            stream_id = message.get("stream_id", stream_id)
            if message["type"] != "heartbeat":
                reports.append((self.account, message.get("report", 0), decode_report(message), decode_stamp(message)))
            if not self._frame():
                break
        return stream_id, reports

    def send(self, message):
        text = json.dumps(message).encode()
        length, longer = (len(text), b"") if len(text) < 126 else (126, len(text).to_bytes(2, "big"))
        self.write(bytes([WHOLE_TEXT, MASKED | length]) + longer + MASK + text)

    def receive(self, wait):
        if self.owes_heartbeat():
            self.send({"type": "heartbeat"})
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
