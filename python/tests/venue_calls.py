"""Every call against a real venue. It needs what examples/trade.py needs, with 1000 of asset 0 left to the buyer."""

import os
import time
import unittest
from decimal import Decimal
from uuid import UUID

from kestrel_client import Consumer, KestrelError, Order, RefusedError, Trader, new_id

# Taken out, so that only `ca_file` can make the nodes' certificates trusted.
AUTHORITY = os.environ.pop("SSL_CERT_FILE")


class VenueTest(unittest.TestCase):
    def setUp(self) -> None:
        self.urls = os.environ["KESTREL_URLS"].split()
        self.buyer = self.enterContext(Trader(self.urls, os.environ["BUYER_KEY"], ca_file=AUTHORITY))
        self.seller = self.enterContext(Trader(self.urls, os.environ["SELLER_KEY"], ca_file=AUTHORITY))
        self.consumer = self.enterContext(Consumer(self.urls, os.environ["CONSUMER_KEY"], ca_file=AUTHORITY))

    def closed(self, order: UUID) -> Order:
        while (found := self.buyer.order(order)).status in ("pending", "open"):
            time.sleep(0.05)
        return found

    def test_an_order_from_its_entry_to_its_results(self) -> None:
        last_id = next(held.last_id for held in self.consumer.streams() if held.stream == "results-1")
        order = self.buyer.place("I1", "buy", price=5, quantity=3, tif="post", valid_ms=60_000)
        self.buyer.place("I1", "buy", price=5, quantity=3, tif="post", client_order_id=order)
        self.assertEqual([(each.client_order_id, each.open) for each in self.buyer.open_orders()], [(str(order), 3)])
        self.assertEqual(self.buyer.balances()["#0"].frozen, 15)

        self.buyer.amend(order, "I1", price="6", quantity=Decimal(4))
        self.seller.place("I1", "sell", price=1, quantity=1, tif="ioc", valid_ms=60_000)
        self.buyer.cancel(order)

        found = self.closed(order)
        self.assertEqual((found.status, found.filled, found.average_price), ("cancelled", 1, 6))
        results = []
        for page in self.consumer.results(after=last_id):
            results += [(result.kind, result.quantity, result.price) for result in page.messages]
            if len(results) >= 3:
                break
        self.assertEqual(results, [("amended", 0, 6), ("fill", 1, 6), ("cancelled", 3, None)])
        self.buyer.cancel_all("I1")

    def test_refusals(self) -> None:
        with self.assertRaisesRegex(RefusedError, "insufficient_funds") as raised:
            self.buyer.place("I1", "buy", price=10**9, quantity=1, valid_ms=60_000)
        self.assertEqual(self.buyer.order(str(raised.exception.client_order_id)).status, "refused")
        with self.assertRaisesRegex(KestrelError, "not_found"):
            self.buyer.order(new_id())
        with self.assertRaisesRegex(KestrelError, "not_allowed"):
            Consumer(self.urls, os.environ["BUYER_KEY"], ca_file=AUTHORITY).streams()
