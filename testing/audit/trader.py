"""One account's client. It trades at random, reconnects as the docs say, and also resends and hangs up on purpose."""

import random
import threading
import time
from collections import deque

import websocket
import wire
from links import Closed
from record import Answer, Execution, Report, Request, Trading
from venue import EVERY, TRADED, UNLISTED

RESEND_WINDOW = 64
UNAFFORDABLE = 10**15
MAX_UNANSWERED = 2000
LOGON_SPREADS_S = 0.05
PROTOCOLS = {"binary": wire.Connection, "websocket": websocket.Connection}
INVALID = ({"quantity": UNAFFORDABLE}, {"quantity": 0}, {"price": 0}, {"instrument": UNLISTED})
EXTREME = ({"buy": False, "price": 2**63 - 1}, {"buy": False, "price": 2**63 - 2, "quantity": 2**33},
           {"buy": False, "price": 2**32 + 1000}, {"buy": False, "price": 1}, {"buy": True, "price": 2**40},
           {"buy": True, "price": 1, "quantity": 2**33}, {"buy": True, "price": 2**62, "quantity": 4},
           # These two fit in 64 bits as ticks and lots. As units they wrap round to almost nothing.
           {"buy": True, "price": 2**64 // 5 + 1, "quantity": 1}, {"buy": False, "quantity": 2**59})


class Trader(threading.Thread):
    def __init__(self, account, key, protocol, cluster, rate, seed, deadline_ms=0):
        super().__init__(daemon=True)
        self.account, self.key, self.cluster, self.rate = account, key, cluster, rate
        self.deadline_ms = deadline_ms
        self.random = random.Random(f"{seed}/{account}")
        self.record = Trading(protocol)
        self.orders = deque()  # Requests that the audit wants sent next, still without their numbers.
        self.hang_up = 0
        self.trading = self.stopping = self.awaits_sweep = False
        self.client, self.attempt = self.random.getrandbits(40), 0
        self.last_report = self.stream_id = 0
        self.answered, self.highest_answered = set(), 0
        self.connection = None

    def unanswered(self):
        return len(self.orders) + len(self.record.requests) - len(self.answered)

    def settle(self):
        """Once everything is answered: completes the record's requests."""

    def run(self):
        while not self.stopping:
            try:
                self._converse()
            except Closed as closed:
                if closed.cause not in ("unavailable", "slow_reader", "silent"):
                    self.record.errors.append(f"closed as {closed}")
                    return
            except OSError:
                time.sleep(0.05)
            finally:
                if self.connection:
                    self.connection.close()

    def close_out(self):
        """Once stopped: resends the whole window, and is ousted by a second client that reads every report again."""
        self._connect()
        self._repeat(self.record.requests[-RESEND_WINDOW:], "same")
        self.record.last_resends = self._collect(self.connection, RESEND_WINDOW, numbered=False)

        successor = self._oust()
        self.connection.send_requests([Request(self.account, len(self.record.requests) + 1, "cancel_all", 1)])
        cause = "nothing"
        try:
            self.connection.flush()
            self._collect(self.connection, 1, numbered=True, seconds=1)
        except OSError as error:
            cause = getattr(error, "cause", str(error))
        self.record.replayed = self._collect(successor, self.last_report, numbered=True)
        successor.close()
        self.connection.close()

        witness = self._dial("binary")
        self.record.ousted = cause, witness.log_on(self.client ^ 1, 3, False, self.last_report, 0)[0]
        witness.close()

    def _oust(self) -> wire.Connection:
        """A gateway that has yet to hear of the latest logon refuses a take-over. It may do so once."""
        successor = self._dial("binary")
        try:
            successor.log_on(self.client ^ 1, 1, True, 0, 0)
        except Closed as closed:
            if not str(closed).startswith("unavailable: another client logged on"):
                raise
            successor.close()
            time.sleep(LOGON_SPREADS_S)
            successor = self._dial("binary")
            successor.log_on(self.client ^ 1, 2, True, 0, 0)
        return successor

    def _dial(self, protocol):
        kind = PROTOCOLS[protocol]
        return kind(self.random.choice(self.cluster.gateways[kind.PORT]), self.cluster.authority, self.key)

    def _connect(self):
        dialled = time.time()
        self.attempt += 1
        self.connection = self._dial(self.record.protocol)
        last_request, self.stream_id = self.connection.log_on(
            self.client, self.attempt, not self.record.logons, self.last_report, self.stream_id)
        self.record.logons.append((dialled, time.time(), last_request, self.highest_answered))
        if self.trading and self.random.random() < 0.5:
            self._repeat(self.record.requests[max(0, last_request - 20):last_request], "same")
        self.connection.send_requests(self.record.requests[last_request:])

    def _converse(self):
        self._connect()
        due = time.time()
        self.hang_up = due + self.random.uniform(3, 30)
        while not self.stopping and time.time() < self.hang_up:
            self.connection.send_requests([self._number(self.orders.popleft()) for _ in range(len(self.orders))])
            if not self.trading or self.unanswered() > MAX_UNANSWERED:
                due = time.time()
            elif due < time.time():
                burst = [self._create() for _ in range(self.random.randint(1, 7))]
                self.connection.send_requests(burst)
                due += len(burst) / self.rate
                if self.random.random() < 0.1:
                    self._misbehave()
            self._note(*self.connection.receive_reports(0.01))

    def _create(self):
        draw, requests = self.random, self.record.requests
        action = draw.choices(wire.ACTIONS, (60, 20, 7, 10, 1, 20))[0] if requests else "new"
        request = self._draw_order(action, draw.choice(TRADED))
        if action == "cancel_all" and not self.awaits_sweep and draw.random() < 0.4:
            request = request._replace(instrument=EVERY)
        if action in ("cancel", "reduce", "replace", "amend"):
            target = draw.choice(requests[-draw.choice((6, 40)):])
            if action == "amend":
                request = self._draw_amend(target)
            request = request._replace(target=target.target if target.action == "amend" else target.number,
                                       instrument=target.instrument if target.instrument in TRADED else TRADED[0])
        if action in ("new", "replace", "amend") and draw.random() < 0.04:
            request = request._replace(**draw.choice(draw.choice((INVALID, EXTREME))))
        if action == "amend":
            request = request._replace(buy=False)  # An amend names no side.
        if self.deadline_ms:
            request = request._replace(deadline_ms=int(time.time() * 1000) + draw.randint(1, self.deadline_ms))
        return self._number(request)

    def _draw_order(self, action, instrument):
        draw, request = self.random, Request(self.account, 0, action, instrument)
        if action not in ("new", "replace"):
            return request._replace(quantity=draw.randint(1, 8))
        buy = draw.random() < 0.5
        return request._replace(buy=buy, tif=draw.choices(wire.TIFS, (7, 1, 1, 1))[0],
                                price=1000 + draw.randint(-4, 10) * (-1 if buy else 1), quantity=draw.randint(1, 20))

    def _draw_amend(self, target):
        """Of a recent order near the touch, so that it often crosses a fill."""
        draw = self.random
        same = 990 <= target.price <= 1010 and draw.random() < 0.4
        return Request(self.account, 0, "amend", target.instrument, False, draw.choices(wire.TIFS, (80, 1, 1, 18))[0],
                       target.price if same else draw.randint(995, 1005), draw.randint(1, 20))

    def _number(self, request):
        self.record.created.append(time.time())
        self.record.requests.append(request._replace(number=len(self.record.requests) + 1))
        return self.record.requests[-1]

    def _misbehave(self):
        earlier = self.random.choice(self.record.requests[-100:])
        how = self.random.choice(("same", "same", "altered", "ahead"))
        if how == "same":
            self._repeat([earlier], how)
        elif how == "ahead":
            skip = self.random.choice((2, 3, 10**9))  # A near number is soon used, for another request.
            self._repeat([earlier._replace(number=len(self.record.requests) + skip)], how)
        elif earlier.number in self.answered:
            self._repeat([earlier._replace(instrument=earlier.instrument % len(TRADED) + 1)], how)

    def _repeat(self, requests, how):
        self.record.repeats.update((request.number, how) for request in requests)
        self.connection.send_requests(requests)

    def _note(self, stream_id, reports):
        now = time.time()
        if stream_id is not None:
            self.stream_id = stream_id
        for account, number, body, stamp in reports:
            self.record.reports.append(Report(now, account, number, body, stamp))
            self.last_report = number or self.last_report
            if number and isinstance(body, Answer):
                self.answered.add(body.request)
                self.highest_answered = max(self.highest_answered, body.request)
            if isinstance(body, Execution) and body.kind == "fill" and body.open:
                self._maybe_park(body)

    def _maybe_park(self, fill):
        """Moves an order that has traded as far from its average as an amend may, or one tick farther."""
        if self.trading and self.random.random() < 0.02:
            total = fill.open + fill.filled
            self.orders.append(Request(self.account, 0, "amend", fill.instrument, quantity=total, target=fill.request,
                                       price=(2**63 - 1) // total + self.random.randint(0, 1)))

    @staticmethod
    def _collect(connection, count, numbered, seconds=20):
        reports, deadline = [], time.time() + seconds
        while len(reports) < count and time.time() < deadline:
            reports += [Report(time.time(), *report) for report in connection.receive_reports(0.05)[1]
                        if bool(report[1]) == numbered]
        return reports
