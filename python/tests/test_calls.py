"""What the client sends and repeats, against servers that answer from a script."""

import json
import os
import pickle
import threading
import time
import unittest
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, HTTPServer, ThreadingHTTPServer
from itertools import islice

from kestrel_client import Consumer, KestrelError, Page, RefusedError, Trader, new_id

Answer = tuple[int, object]
LOST: Answer = (0, None)
DONE: Answer = (200, "the request's own ID")


def failure(status: int, code: str, *, final: bool = False) -> Answer:
    return status, {"error": "the cause", "code": code, "final": final}


class CallsTest(unittest.TestCase):
    def serve(self, *script: Answer) -> tuple[str, list[str]]:
        """Returns the URL, and the bodies or paths of the calls. The last answer is repeated."""
        calls: list[str] = []

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                status, answer = script[min(len(calls), len(script) - 1)]
                calls.append(self.rfile.read(int(self.headers.get("Content-Length", 0))).decode() or self.path)
                if (status, answer) == DONE:
                    answer = {"client_order_id": json.loads(calls[-1])["client_order_id"]}
                if status:
                    self.send_response_only(status)
                    self.end_headers()
                    self.wfile.write(json.dumps(answer).encode())

            do_GET = do_POST

        server = HTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        return f"http://127.0.0.1:{server.server_port}/v1/", calls

    def test_an_order_goes_from_node_to_node_unchanged(self) -> None:
        first, firsts = self.serve(LOST, (502, "a proxy's page"))
        second, seconds = self.serve(failure(503, "pending"), failure(429, "too_many_calls"), DONE)

        order = Trader([first, second], "key").place("ETH", "buy", price=Decimal("1E+3"), quantity=Decimal("1E-7"))

        self.assertEqual((len(firsts), len(seconds)), (2, 3))
        sent = {"symbol": "ETH", "side": "buy", "quantity": "0.0000001", "price": "1000", "client_order_id": str(order)}
        self.assertEqual([json.loads(body) for body in firsts + seconds], [sent] * 5)

    def test_only_a_final_answer_is_a_refusal(self) -> None:
        for answer, refused in [
            (failure(409, "insufficient_funds", final=True), True),
            (failure(410, "too_old"), False),
            (failure(403, "held_by_broker"), False),
            ((404, "a proxy's page"), False),
        ]:
            with self.subTest(answer), self.assertRaises(KestrelError) as raised:
                url, calls = self.serve(LOST, answer)
                request = new_id()
                Trader(url, "key").cancel_all(client_order_id=request)
            self.assertEqual(isinstance(raised.exception, RefusedError), refused)
            self.assertEqual(pickle.loads(pickle.dumps(raised.exception)).client_order_id, request)
            self.assertEqual(len(calls), 2)

    def test_an_outcome_that_stays_unknown_names_its_request(self) -> None:
        url, calls = self.serve(failure(503, "unknown"))

        with self.assertRaisesRegex(KestrelError, "unknown: the cause") as raised:
            Trader(url, "key", patience=0).cancel(new_id())

        self.assertNotIsInstance(raised.exception, RefusedError)
        self.assertEqual(json.loads(calls[0])["client_order_id"], str(raised.exception.client_order_id))

    def test_only_the_answer_to_this_request_counts(self) -> None:
        other = {"client_order_id": str(new_id())}
        strays: list[Answer] = [
            (200, "a proxy's page"),
            (200, {"ok": True}),
            (200, other),
            (409, {"error": "the cause", "code": "insufficient_funds", "final": True, **other}),
        ]
        for stray in strays:
            with self.subTest(stray):
                url, calls = self.serve(stray, DONE)
                Trader(url, "key").cancel_all()
                self.assertEqual(calls, [calls[0]] * 2)

                with self.assertRaises(KestrelError) as raised:
                    Trader(self.serve(stray)[0], "key", patience=0).cancel_all()
                self.assertNotIsInstance(raised.exception, RefusedError)
                self.assertIsNotNone(raised.exception.client_order_id)

    def test_no_other_call_takes_a_proxys_page_for_an_answer(self) -> None:
        url, _ = self.serve((200, {"ok": True}))
        trader, consumer = Trader(url, "key", patience=0), Consumer(url, "key", patience=0)

        self.assertRaises(KestrelError, trader.balances)
        self.assertRaises(KestrelError, trader.order, new_id())
        self.assertRaises(KestrelError, next, trader.open_orders())
        self.assertRaises(KestrelError, consumer.streams)
        self.assertRaises(KestrelError, next, consumer.trades())
        self.assertRaises(KestrelError, consumer.commit, Page([], "a"))

    def test_a_forked_process_has_connections_of_its_own(self) -> None:
        ports: list[int] = []

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_GET(self) -> None:
                ports.append(self.client_address[1])
                self.wfile.write(b'HTTP/1.1 200 OK\r\nContent-Length: 15\r\n\r\n{"balances":[]}')

        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        with Trader(f"http://127.0.0.1:{server.server_port}", "key") as trader:
            trader.balances()
            if (child := os.fork()) == 0:
                try:
                    trader.balances()
                finally:
                    os._exit(0)
            os.waitpid(child, 0)
            trader.balances()

        self.assertEqual([port == ports[0] for port in ports], [True, False, True])

    def test_a_burst_of_ids_is_not_dated_ahead(self) -> None:
        first_ms = time.time_ns() // 1_000_000
        ids = {new_id() for _ in range(10_000)}
        last_ms = time.time_ns() // 1_000_000

        self.assertEqual(len(ids), 10_000)
        self.assertEqual({made.version for made in ids}, {7})
        self.assertGreaterEqual(min(ids).int >> 80, first_ms)
        self.assertLessEqual(max(ids).int >> 80, last_ms)

    def test_a_float_is_not_sent(self) -> None:
        url, calls = self.serve(DONE)

        with self.assertRaisesRegex(TypeError, "price"):
            Trader(url, "key").place("ETH", "buy", price=0.1, quantity=1)  # type: ignore[arg-type]

        self.assertEqual(calls, [])

    def test_a_lookup_follows_a_search(self) -> None:
        order = new_id()
        found = {"client_order_id": str(order), "status": "filled", "filled": "2.50"}
        searching = {"client_order_id": str(order), "status": "searching", "next": "17"}
        url, calls = self.serve((200, searching), (200, found))

        self.assertEqual(Trader(url, "key").order(order).filled, Decimal("2.50"))
        self.assertEqual(calls[1], f"/v1/order?client_order_id={order}&after=17")

    def test_a_lost_page_is_asked_for_again_and_a_large_id_is_exact(self) -> None:
        large = 2**60 + 1
        missed = {"kind": "missed", "sequence": "1", "instrument": 1, "symbol": "I1", "account": 1, "request": "1"}
        page = {"next": "b", "messages": [{"id": str(large), **missed}]}
        url, calls = self.serve((200, {"next": "a", "messages": []}), LOST, (200, page))

        pages = list(islice(Consumer(url, "key").results(2, after=0, wait=1), 2))

        self.assertEqual([[result.id for result in page.messages] for page in pages], [[], [large]])
        self.assertEqual(calls, [f"/v1/messages?stream=results-2&after={after}&wait_ms=1000" for after in "0aa"])
