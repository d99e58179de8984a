"""A FIX 4.4 initiator, from docs/trading/fix.md. It keeps one session going across gateways and failures."""

import time
from collections import Counter
from datetime import datetime, timezone

from links import Closed, Link
from record import Answer, FixReport, Request, Stamp
from trader import Trader
from venue import BY_SYMBOL, LISTINGS, TRADED, decimal, multiple

HEARTBEAT, TEST_REQUEST, RESEND_REQUEST, SEQUENCE_RESET, LOGOUT, EXECUTION_REPORT, LOGON, NEW_ORDER = "012458AD"
CANCEL_REJECT, CANCEL, REPLACE, MASS_CANCEL, MASS_CANCEL_REPORT = "9FGqr"
AVG_PX, ORDER_ID, ORIG_CL_ORD_ID, SECONDARY_EXEC_ID, MASS_CANCEL_TYPE = 6, 37, 41, 527, 530
BEGIN_SEQ_NO, CL_ORD_ID, CUM_QTY, END_SEQ_NO, EXEC_ID, EXEC_INST, LAST_PX, LAST_QTY = 7, 11, 14, 16, 17, 18, 31, 32
SEQ_NUM, MSG_TYPE, NEW_SEQ_NO, ORDER_QTY, ORD_TYPE, POSS_DUP, PRICE, SENDER = 34, 35, 36, 38, 40, 43, 44, 49
SENDING_TIME, SIDE, SYMBOL, TARGET, TRANSACT_TIME, ENCRYPT_METHOD, HEART_BT_INT = 52, 54, 55, 56, 60, 98, 108
TIME_IN_FORCE, TEST_REQ_ID, ORIG_SENDING_TIME, GAP_FILL, EXEC_TYPE, LEAVES_QTY = 59, 112, 122, 123, 150, 151
TEXT, RESET, PASSWORD, CANCEL_ON_DISCONNECT, DEADLINE_MS, LAST_REPORT = 58, 141, 554, 8013, 8014, 8015
POSS_RESEND = 97
TIFS = {"gtc": {TIME_IN_FORCE: 1}, "ioc": {TIME_IN_FORCE: 3}, "fok": {TIME_IN_FORCE: 4}, "post": {EXEC_INST: 6}}
KINDS = {"0": "accepted", "8": "refused", "F": "fill", "4": "cancelled", "5": "amended"}
TRAILER_BYTES = len(b"10=000\1")
RATE_SHARE = 0.3  # Few of its orders are cancelled, so it sends fewer.


def timestamp():
    return time.strftime("%Y%m%d-%H:%M:%S", time.gmtime())


def encode(kind, number, fields, again=False):
    header = {MSG_TYPE: kind, SENDER: "AUDIT", TARGET: "KESTREL", SEQ_NUM: number, SENDING_TIME: timestamp()}
    if again:
        header.update({POSS_DUP: "Y", ORIG_SENDING_TIME: fields.get(TRANSACT_TIME, header[SENDING_TIME])})
    body = "".join(f"{tag}={value}\1" for tag, value in {**header, **fields}.items())
    text = f"8=FIX.4.4\0019={len(body)}\1{body}".encode()
    return text + b"10=%03d\1" % (sum(text) % 256)


def take_message(link):
    end = link.incoming.find(b"\00110=") + 1
    if not end or len(link.incoming) < end + TRAILER_BYTES:
        return None
    pairs = (field.partition("=") for field in link.take(end + TRAILER_BYTES).decode().split("\1")[:-1])
    return {int(tag): value for tag, _, value in pairs}


def order_fields(request):
    terms = LISTINGS[request.instrument]
    fields = {SYMBOL: terms.symbol, SIDE: 2 - request.buy, TRANSACT_TIME: timestamp()}
    if request.action == "cancel":
        return fields
    return {**fields, ORD_TYPE: 2, PRICE: decimal(request.price, terms.tick),
            ORDER_QTY: decimal(request.quantity, terms.lot), **TIFS[request.tif]}


def report_number(message):
    return int(message[EXEC_ID].rpartition("-")[2])


def decode_report(message):
    terms = LISTINGS[BY_SYMBOL[message[SYMBOL]]]
    lots, still_open, filled, total = (multiple(message.get(tag, 0), terms.lot)
                                       for tag in (LAST_QTY, LEAVES_QTY, CUM_QTY, ORDER_QTY))
    made = datetime.strptime(message[TRANSACT_TIME], "%Y%m%d-%H:%M:%S.%f").replace(tzinfo=timezone.utc)
    request = message[ORDER_ID].rpartition("-")[2]
    return FixReport(time.time(), message[EXEC_ID], KINDS.get(message[EXEC_TYPE], "other"),
                     int(request) if request.isdigit() else 0, lots, multiple(message.get(LAST_PX, 0), terms.tick),
                     still_open, filled, Stamp(round(made.timestamp() * 1000), message.get(SECONDARY_EXEC_ID, "")),
                     total, message[AVG_PX], message[ORDER_ID])


class FixTrader(Trader):
    """FIX shows no sequences, so the account's own reports are read at the end, in binary.

    Nor does it show the numbers of cancels and replaces, which the gateway may reject without using one. So a new order
    follows each of them, and its OrderID tells whether a number was used.
    """

    def __init__(self, account, key, cluster, rate, seed):
        super().__init__(account, key, "fix", cluster, rate * RATE_SHARE, seed)
        self.sent = []  # (type, fields), by sequence number from 1.
        self.stand_in = "binary"
        self.expected = 1
        self.early = {}
        self.entered = []  # (time, request), with the ClOrdID as its number and the first ClOrdID as its target.
        self.numbers, self.names = {}, {}  # By an order's first ClOrdID: its request number, and its latest ClOrdID.
        self.replies = Counter()  # By ClOrdID.

    def unanswered(self):
        return len(self.entered) - len(self.replies)

    def settle(self):
        record = self.record
        record.requests, record.created = [], []
        for at, request in self.entered:
            if request.action == "new" or self.numbers[request.number + 1] > len(record.requests) + 1:
                record.created.append(at)
                record.requests.append(request._replace(
                    number=len(record.requests) + 1, target=self.numbers.get(request.target, 0),
                    buy=request.buy and request.action == "new",
                    client_order_id="" if request.action == "cancel" else str(request.number)))
        record.fix_changes = [self.replies[request.number] for _, request in self.entered if request.action != "new"]

    def close_out(self):
        self._connect()
        told = {report.request: report.at for report in self.record.fix if report.kind in ("accepted", "refused")}
        self.record.reports = [
            report._replace(at=told.get(report.body.request, report.at)) if isinstance(report.body, Answer) else report
            for report in self._collect(self.connection, self.connection.reports_at_logon, numbered=True)]
        self.last_report = len(self.record.reports)
        self.connection.close()
        self.stand_in = "websocket"  # A resend must repeat its client order ID, which binary requests cannot have.
        super().close_out()

    def _dial(self, protocol):
        return super()._dial(self.stand_in if protocol == "fix" else protocol)

    def _converse(self):
        self.connection = Link(self.random.choice(self.cluster.gateways["fix_port"]), self.cluster.authority)
        self.early.clear()
        self._send(LOGON, {ENCRYPT_METHOD: 0, HEART_BT_INT: 1, PASSWORD: self.key, DEADLINE_MS: 0})
        while not (logon := take_message(self.connection)):
            self.connection.transfer(0.1)
        self._on_message(logon)
        due = time.time()
        self.hang_up = due + self.random.uniform(3, 30)
        while not self.stopping and time.time() < self.hang_up:
            if not self.trading:
                due = time.time()
            elif due < time.time():
                due += 1 / self.rate
                self._enter()
            if self.connection.owes_heartbeat():
                self._send(HEARTBEAT, {})
            self.connection.transfer(0.01)
            while message := take_message(self.connection):
                self._on_message(message)

    def _enter(self):
        draw, messages = self.random, []
        resting = [request for _, request in self.entered[-draw.choice((2, 12)):]
                   if request.action == "new" and request.tif in ("gtc", "post")]
        if resting and draw.random() < 0.7:
            target = draw.choice(resting)
            change = self._draw_amend(target)._replace(tif=target.tif)
            if draw.random() < 0.3:
                change = Request(self.account, 0, "cancel", target.instrument)
            messages.append((REPLACE if change.action == "amend" else CANCEL,
                             change._replace(buy=target.buy, target=target.number),
                             {ORIG_CL_ORD_ID: self.names.get(target.number, target.number)}))
        messages.append((NEW_ORDER, self._draw_order("new", draw.choice(TRADED)), {}))
        for kind, request, fields in messages:
            self.entered.append((time.time(), request._replace(number=len(self.entered) + 1)))
            self._send(kind, {CL_ORD_ID: len(self.entered), **fields, **order_fields(request)})

    def _send(self, kind, fields):
        self.sent.append((kind, fields))
        self.connection.write(encode(kind, len(self.sent), fields))

    def _resend(self, first):
        for number, (kind, fields) in enumerate(self.sent[first - 1:], first):
            if kind not in (NEW_ORDER, CANCEL, REPLACE):
                kind, fields = SEQUENCE_RESET, {GAP_FILL: "Y", NEW_SEQ_NO: number + 1}
            self.connection.write(encode(kind, number, fields, again=True))

    def _on_message(self, message):
        number = int(message[SEQ_NUM])
        if message[MSG_TYPE] == RESEND_REQUEST:
            self._resend(int(message[BEGIN_SEQ_NO]))
        if number < self.expected:
            if POSS_DUP not in message:
                raise Closed("sequence_too_low", f"expected {self.expected}, got {message}")
            return
        if number > self.expected and not self.early:
            self._send(RESEND_REQUEST, {BEGIN_SEQ_NO: self.expected, END_SEQ_NO: 0})
        self.early[number] = message
        while message := self.early.pop(self.expected, None):
            self.expected = int(message.get(NEW_SEQ_NO, self.expected + 1))
            self.early = {number: later for number, later in self.early.items() if number >= self.expected}
            self._in_turn(message)

    def _in_turn(self, message):
        kind = message[MSG_TYPE]
        if kind == TEST_REQUEST:
            self._send(HEARTBEAT, {TEST_REQ_ID: message[TEST_REQ_ID]})
        elif kind == LOGOUT:
            raise ConnectionError("logged out")
        elif kind == EXECUTION_REPORT:
            self._on_report(int(message[CL_ORD_ID]), decode_report(message))
        elif kind == CANCEL_REJECT:
            self.replies[int(message[CL_ORD_ID])] += 1
        elif kind not in (HEARTBEAT, RESEND_REQUEST, SEQUENCE_RESET, LOGON):
            raise Closed("unexpected", message)

    def _on_report(self, name, report):
        self.record.fix.append(report)
        request = self.entered[name - 1][1]
        if report.kind in ("accepted", "refused"):
            self.numbers[name] = report.request
            self.replies[name] += 1
        elif report.kind == "amended":
            self.names[request.target] = name
            self.replies[name] += 1
        elif report.kind == "cancelled" and request.action != "new" and self.names.get(request.target) != name:
            self.replies[name] += 1
