"""Makes 100 trades between two shared accounts, and reads each one back, whichever node fails meanwhile."""

import os

from kestrel_client import Consumer, Trader

urls = os.environ["KESTREL_URLS"].split()
seller = Trader(urls, os.environ["SELLER_KEY"])
buyer = Trader(urls, os.environ["BUYER_KEY"])
consumer = Consumer(urls, os.environ["CONSUMER_KEY"])
pages = consumer.trades()

seller.place("I1", "sell", price="100", quantity=100, valid_ms=60_000)
for _ in range(100):
    buyer.place("I1", "buy", price="100", quantity=1, valid_ms=60_000)
    page = next(page for page in pages if page.messages)
    for trade in page.messages:
        print(trade.id, trade.symbol, trade.quantity, "at", trade.price, flush=True)
    consumer.commit(page)
