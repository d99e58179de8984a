"""The audit times the venue, so its clients must not leave an answer lying while they send more."""

import json
import socket
import unittest
from unittest.mock import patch

import websocket
import wire
from links import Closed, Link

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
