"""Short binary and FIX sessions, for accounts that follow a script."""

import random
import time
from collections import deque
from contextlib import contextmanager

import fix
import wire
from cluster import Stuck
from links import Closed, Link
from record import Answer, Request

# Long, because a visitor says nothing while a command runs, and silence must not be what ends its session.
HEARTBEAT_S = 60
PATIENCE_S = 30
SENT_AWAY = "unavailable: this gateway is slow"


class Visitor(wire.Connection):
    """It comes back if a starved gateway sends it away, and is then left alone. Any other end is the script's to judge."""

    def __init__(self, address, authority, key, cancel_on_disconnect=False):
        self.gateway = address, authority, key, HEARTBEAT_S
        self.account, self.cancel_on_disconnect = int(key.split(":")[1]), cancel_on_disconnect
        self.client, self.attempt = random.getrandbits(40), 0
        self.requests, self.queries = [], deque()
        self.last_report = None
        self.last_request = self._connect()
        self.last_report = self.reports_at_logon

    def _connect(self):
        """Returns the account's last request."""
        while True:
            super().__init__(*self.gateway)
            self.attempt += 1
            with self._unless_sent_away():
                return self.log_on(self.client, self.attempt, self.last_report is None, self.last_report, 0,
                                   self.cancel_on_disconnect)[0]

    @contextmanager
    def _unless_sent_away(self):
        try:
            yield
        except Closed as closed:
            if not str(closed).startswith(SENT_AWAY):
                raise
            self.close()

    def send_requests(self, requests):
        self.requests += requests
        super().send_requests(requests)

    def send_query(self, frame):
        self.queries.append(frame)
        self.send(frame)

    def receive(self, wait):
        if self.reports_at_logon is None:
            return super().receive(wait)
        with self._unless_sent_away():
            frame = super().receive(wait)
            if frame and frame[0] == wire.REPLY:
                self.queries.popleft()
            return frame
        entered = self._connect()
        super().send_requests([request for request in self.requests if request.number > entered])
        for query in self.queries:
            self.send(query)
        return None

    def receive_reports(self, wait):
        stream_id, reports = super().receive_reports(wait)
        self.last_report = max([self.last_report, *(number for _, number, _, _ in reports)])
        return stream_id, reports

    def number(self, action, instrument, **fields):
        self.last_request += 1
        return Request(self.account, self.last_request, action, instrument, **fields)

    def ask(self, requests):
        """Sends requests, and returns their numbers once all are accepted."""
        outcomes = self.outcomes(requests)
        if outcomes != ["accepted"] * len(requests):
            raise Stuck(f"account {self.account} was answered {outcomes} to {requests}")
        return [request.number for request in requests]

    def outcomes(self, requests, seconds=PATIENCE_S):
        """Sends requests, and returns the outcomes of those that are answered in time."""
        self.send_requests(requests)
        numbers, outcomes, deadline = {request.number for request in requests}, {}, time.time() + seconds
        while len(outcomes) < len(numbers) and time.time() < deadline:
            outcomes.update((body.request, body.outcome) for _, _, body, _ in self.receive_reports(0.05)[1]
                            if isinstance(body, Answer) and body.request in numbers)
        return list(outcomes.values())

    def await_end(self):
        """Why the gateway ends the session, if it does."""
        deadline = time.time() + PATIENCE_S / 3
        try:
            while time.time() < deadline:
                self.receive(0.05)
        except OSError as error:
            return getattr(error, "cause", "closed")
        return "still logged on"


class FixVisitor(Link):
    def __init__(self, address, authority, key, cancel_on_disconnect=False, after_report=None):
        self.gateway = address, authority, HEARTBEAT_S
        self.logon = {fix.ENCRYPT_METHOD: 0, fix.HEART_BT_INT: HEARTBEAT_S, fix.RESET: "Y", fix.PASSWORD: key,
                      fix.DEADLINE_MS: 0, **({} if after_report is None else {fix.LAST_REPORT: after_report}),
                      **({fix.CANCEL_ON_DISCONNECT: "Y"} if cancel_on_disconnect else {})}
        self.has_returned = False
        self._connect()

    def _connect(self):
        super().__init__(*self.gateway)
        self.sent = 0
        self._exchange(fix.LOGON, self.logon, fix.LOGON)

    def call(self, kind, fields, reply):
        """Sends a message, and returns the first of the type `reply` that has the same ClOrdID or none."""
        try:
            return self._exchange(kind, fields, reply)
        except ConnectionError as error:
            # A FIX session is sent away without a word, but only once in a minute.
            if isinstance(error, Closed) or self.has_returned:
                raise
        self.has_returned = True
        self.close()
        self._connect()
        return self._exchange(kind, {fix.POSS_RESEND: "Y", **fields}, reply)

    def _exchange(self, kind, fields, reply):
        self.sent += 1
        self.write(fix.encode(kind, self.sent, fields))
        return self.receive(lambda message: (
            message[fix.MSG_TYPE] == reply and message.get(fix.CL_ORD_ID) == fields.get(fix.CL_ORD_ID)))

    def receive(self, is_wanted):
        deadline = time.time() + PATIENCE_S
        while time.time() < deadline:
            message = fix.take_message(self)
            if not message:
                self.transfer(0.05)
            elif message[fix.MSG_TYPE] == fix.LOGOUT:
                raise Closed(message.get(fix.TEXT, "logout").partition(":")[0], "a Logout")
            elif is_wanted(message):
                return message
        raise Stuck(f"no reply to FIX message {self.sent} of a session")
