"""The audit times the venue, so its clients must not leave an answer lying while they send more."""

import json
import socket
import unittest
from unittest.mock import patch

import websocket
import wire
from links import Closed, Link
from visitor import Visitor

ANSWERS = 50


class ClientsTakeAllThatHasCome(unittest.TestCase):
    def connect(self, kind):
        """As with TLS, one read of this socket gives what one write sent."""
        near, self.gateway = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self.addCleanup(near.close)
        self.addCleanup(self.gateway.close)
        client = kind.__new__(kind)
        with patch("socket.create_connection", return_value=near), patch("socket.socket.setsockopt"):
            Link.__init__(client, None, None, heartbeat_s=3600)
        client.account, client.beating = 1, True
        return client

    def send_frame(self, frame):
        self.gateway.send(len(frame).to_bytes(4, "big") + frame)

    def test_websocket(self):
        client = self.connect(websocket.Connection)
        for number in range(1, ANSWERS + 1):
            text = json.dumps({"type": "accepted", "request": number, "report": number}).encode()
            self.gateway.send(bytes([websocket.WHOLE_TEXT, len(text)]) + text)

        self.assertEqual([report[1] for report in client.receive_reports(1)[1]], list(range(1, ANSWERS + 1)))

    def test_binary_also_before_the_end(self):
        client = self.connect(wire.Connection)
        for number in range(1, ANSWERS + 1):
            self.send_frame(wire.encode(wire.REPORTS, 7) + bytes([1, number]))
        self.send_frame(bytes([wire.CLOSED, 0, 0]))
        self.gateway.close()

        with patch("wire.decode_report", lambda report: report[0]):
            self.assertEqual(client.receive_reports(1), (7, list(range(1, ANSWERS + 1))))
        self.assertRaises(Closed, client.receive_reports, 1)


class VisitorsOutliveAStarvedGateway(unittest.TestCase):
    def ask_twice(self, detail):
        """The first connection answers one request and closes. Returns what the second was sent."""
        def accepted(number):
            report = wire.encode(9, 0, number, number, 1, number)
            return wire.encode(wire.REPORTS, 7, len(report)) + report

        closed = wire.encode(wire.CLOSED, wire.CAUSES.index("unavailable"), len(detail)) + detail
        scripts = [[wire.encode(wire.LOGGED_ON, 0, 0, 7), accepted(1), closed],
                   [wire.encode(wire.LOGGED_ON, 1, 1, 7), accepted(2)]]

        def connect(link, *_):
            with patch("socket.create_connection"):
                Link.__init__(link, None, None, heartbeat_s=3600)
            link.beating, link.reports_at_logon = False, None
            link.incoming += b"".join(len(frame).to_bytes(4, "big") + frame for frame in scripts.pop(0))

        with patch("wire.Connection.__init__", connect), patch("random.getrandbits", return_value=0):
            visitor = Visitor(None, None, "trade:9:1:00", True)
            self.assertEqual(visitor.ask([visitor.number("cancel_all", 1) for _ in range(2)]), [1, 2])
        return bytes(visitor.outgoing)

    def test_one_that_is_sent_away_resumes_and_sends_what_was_not_entered(self):
        logon = wire.encode(wire.LOGON, 1, 2, False, True, 1, 0, True, 3_600_000)
        request = wire.encode(wire.REQUESTS, wire.ACTIONS.index("cancel_all"), 9, 2, 1)

        self.assertEqual(self.ask_twice(b"this gateway is slow, and gateway-2 is not"),
                         b"".join(len(frame).to_bytes(4, "big") + frame for frame in (logon, request)))

    def test_any_other_end_still_shows(self):
        self.assertRaises(Closed, self.ask_twice, b"order management has no leader")
