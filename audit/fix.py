"""A FIX 4.4 initiator, from docs/fix.md. It enters orders, and keeps one session going across gateways and failures."""

import time

from links import Closed, Link
from record import Answer, FixReport
from trader import SWEPT, Trader

HEARTBEAT, TEST_REQUEST, RESEND_REQUEST, SEQUENCE_RESET, LOGOUT, EXECUTION_REPORT, LOGON, NEW_ORDER = "012458AD"
BEGIN_SEQ_NO, CL_ORD_ID, CUM_QTY, END_SEQ_NO, EXEC_ID, EXEC_INST, LAST_PX, LAST_QTY = 7, 11, 14, 16, 17, 18, 31, 32
SEQ_NUM, MSG_TYPE, NEW_SEQ_NO, ORDER_QTY, ORD_TYPE, POSS_DUP, PRICE, SENDER = 34, 35, 36, 38, 40, 43, 44, 49
SENDING_TIME, SIDE, SYMBOL, TARGET, TRANSACT_TIME, ENCRYPT_METHOD, HEART_BT_INT = 52, 54, 55, 56, 60, 98, 108
TIME_IN_FORCE, TEST_REQ_ID, ORIG_SENDING_TIME, GAP_FILL, EXEC_TYPE, LEAVES_QTY = 59, 112, 122, 123, 150, 151
PASSWORD = 554
TIFS = {"gtc": {TIME_IN_FORCE: 1}, "ioc": {TIME_IN_FORCE: 3}, "fok": {TIME_IN_FORCE: 4}, "post": {EXEC_INST: 6}}
KINDS = {"0": "accepted", "8": "refused", "F": "fill", "4": "cancelled"}
TRAILER_BYTES = len(b"10=000\1")
RATE_SHARE = 0.2  # Nothing cancels its orders, so it sends fewer.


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


class FixTrader(Trader):
    """FIX shows no sequences, so the account's own reports are read at the end, in binary."""

    def __init__(self, account, key, cluster, rate, seed):
        super().__init__(account, key, "fix", cluster, rate * RATE_SHARE, seed)
        self.sent = []  # (type, fields), by sequence number from 1.
        self.expected = 1
        self.early = {}

    def close_out(self):
        self._connect()
        told = {report.request: report.at for report in self.record.fix if report.kind in ("accepted", "refused")}
        self.record.reports = [
            report._replace(at=told.get(report.body.request, report.at)) if isinstance(report.body, Answer) else report
            for report in self._collect(self.connection, len(self.record.fix), numbered=True)]
        self.last_report = len(self.record.reports)
        self.connection.close()
        super().close_out()

    def _dial(self, protocol):
        return super()._dial("binary")

    def _converse(self):
        self.connection = Link(self.random.choice(self.cluster.gateways["fix_port"]), self.cluster.authority)
        self.early.clear()
        self._send(LOGON, {ENCRYPT_METHOD: 0, HEART_BT_INT: 1, PASSWORD: self.key})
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
        request = self._number(self._draw_order("new", self.random.randint(1, SWEPT - 1)))
        self._send(NEW_ORDER, {CL_ORD_ID: request.number, SYMBOL: f"I{request.instrument}", SIDE: 2 - request.buy,
                               TRANSACT_TIME: timestamp(), ORD_TYPE: 2, PRICE: request.price,
                               ORDER_QTY: request.quantity, **TIFS[request.tif]})

    def _send(self, kind, fields):
        self.sent.append((kind, fields))
        self.connection.write(encode(kind, len(self.sent), fields))

    def _resend(self, first):
        for number, (kind, fields) in enumerate(self.sent[first - 1:], first):
            if kind != NEW_ORDER:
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
            numbers = (int(message.get(tag, 0)) for tag in (CL_ORD_ID, LAST_QTY, LAST_PX, LEAVES_QTY, CUM_QTY))
            report = FixReport(time.time(), message[EXEC_ID], KINDS.get(message[EXEC_TYPE], "other"), *numbers)
            self.record.fix.append(report)
            if report.kind in ("accepted", "refused"):
                self.answered.add(report.request)
        elif kind not in (HEARTBEAT, RESEND_REQUEST, SEQUENCE_RESET, LOGON):
            raise Closed("unexpected", message)
