"""One account's client. It trades at random, reconnects as the docs say, and also resends and hangs up on purpose."""

import random
import threading
import time

import wire
from record import Answer, Report, Request, Trading

INSTRUMENTS = 2
RESEND_WINDOW = 64
UNAFFORDABLE = 10**15
MAX_UNANSWERED = 2000


class Trader(threading.Thread):
    def __init__(self, account, key, gateways, rate, seed):
        super().__init__(daemon=True)
        self.account, self.key, self.gateways, self.rate = account, key, gateways, rate
        self.random = random.Random(f"{seed}/{account}")
        self.record = Trading()
        self.trading = self.stopping = False
        self.client, self.attempt = self.random.getrandbits(40), 0
        self.last_report = self.stream_id = 0
        self.answered, self.highest_answered = set(), 0
        self.connection = None

    def unanswered(self):
        return len(self.record.requests) - len(self.answered)

    def run(self):
        while not self.stopping:
            try:
                self._connect()
                self._trade()
            except wire.Closed as closed:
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

        successor = wire.Connection(self.random.choice(self.gateways), self.key)
        successor.log_on(self.client ^ 1, 1, True, 0, 0)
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

        witness = wire.Connection(self.random.choice(self.gateways), self.key)
        self.record.ousted = cause, witness.log_on(self.client ^ 1, 2, False, self.last_report, 0)[0]
        witness.close()

    def _connect(self):
        dialled = time.time()
        self.attempt += 1
        self.connection = wire.Connection(self.random.choice(self.gateways), self.key)
        last_request, self.stream_id = self.connection.log_on(
            self.client, self.attempt, not self.record.logons, self.last_report, self.stream_id)
        self.record.logons.append((dialled, time.time(), last_request, self.highest_answered))
        if self.trading and self.random.random() < 0.5:
            self._repeat(self.record.requests[max(0, last_request - 20):last_request], "same")
        self.connection.send_requests(self.record.requests[last_request:])

    def _trade(self):
        due = time.time()
        hang_up = due + self.random.uniform(3, 30)
        while not self.stopping and time.time() < hang_up:
            if not self.trading or self.unanswered() > MAX_UNANSWERED:
                due = time.time()
            elif due < time.time():
                burst = [self._create() for _ in range(self.random.randint(1, 7))]
                self.connection.send_requests(burst)
                due += len(burst) / self.rate
                if self.random.random() < 0.1:
                    self._misbehave()
            frame = self.connection.receive(0.01)
            if frame:
                self._note(frame)

    def _create(self):
        draw, requests = self.random, self.record.requests
        action = draw.choices(wire.ACTIONS, (60, 22, 7, 10, 1))[0] if requests else "new"
        request = Request(self.account, len(requests) + 1, action, draw.randint(1, INSTRUMENTS))
        if action in ("cancel", "reduce", "replace"):
            target = draw.choice(requests[-40:])
            request = request._replace(target=target.number, instrument=min(target.instrument, INSTRUMENTS),
                                       quantity=draw.randint(1, 8))
        if action in ("new", "replace"):
            buy = draw.random() < 0.5
            request = request._replace(buy=buy, tif=draw.choices(wire.TIFS, (7, 1, 1, 1))[0],
                                       price=1000 + draw.randint(-4, 10) * (-1 if buy else 1),
                                       quantity=draw.randint(1, 20))
            if draw.random() < 0.02:
                request = request._replace(**draw.choice(
                    ({"quantity": UNAFFORDABLE}, {"quantity": 0}, {"price": 0}, {"instrument": INSTRUMENTS + 1})))
        self.record.created.append(time.time())
        requests.append(request)
        return request

    def _misbehave(self):
        earlier = self.random.choice(self.record.requests[-100:])
        how = self.random.choice(("same", "same", "altered", "ahead"))
        if how == "same":
            self._repeat([earlier], how)
        elif how == "ahead":
            skip = self.random.choice((2, 3, 10**9))  # A near number is soon used, for another request.
            self._repeat([earlier._replace(number=len(self.record.requests) + skip)], how)
        elif earlier.number in self.answered:
            self._repeat([earlier._replace(instrument=earlier.instrument % INSTRUMENTS + 1)], how)

    def _repeat(self, requests, how):
        self.record.repeats.update((request.number, how) for request in requests)
        self.connection.send_requests(requests)

    def _note(self, frame):
        if frame[0] != wire.REPORTS:
            self.record.errors.append(f"an unexpected frame with tag {frame[0]}")
            return
        now = time.time()
        self.stream_id, reports = wire.decode_reports(frame)
        for account, number, body in reports:
            self.record.reports.append(Report(now, account, number, body))
            self.last_report = number or self.last_report
            if number and isinstance(body, Answer):
                self.answered.add(body.request)
                self.highest_answered = max(self.highest_answered, body.request)

    @staticmethod
    def _collect(connection, count, numbered, seconds=20):
        reports, deadline = [], time.time() + seconds
        while len(reports) < count and time.time() < deadline:
            frame = connection.receive(0.05)
            if frame and frame[0] == wire.REPORTS:
                reports += [Report(time.time(), *report) for report in wire.decode_reports(frame)[1]
                            if bool(report[1]) == numbered]
        return reports
