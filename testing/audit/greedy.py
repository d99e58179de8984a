"""One trade key that sends as fast as it is let. It reads its task from standard input, and prints what it was told."""

import json
import sys
import time
from collections import Counter

import wire
from record import Answer
from venue import EVERY, PROBED
from visitor import Visitor

FLOOD_S = 4
AHEAD = 2000
INSTRUMENTS, OPEN_ORDERS, QUERIES_AHEAD = 17, 19, 8


def flood(visitor, next_request):
    outcomes, first, end = Counter(), visitor.last_request, time.time() + FLOOD_S
    while (unanswered := visitor.last_request - first - outcomes.total()) or time.time() < end:
        if time.time() < end and unanswered < AHEAD:
            visitor.send_requests([next_request() for _ in range(1000)])
        outcomes.update(body.outcome for _, _, body, _ in visitor.receive_reports(0.01)[1] if isinstance(body, Answer))
    return outcomes


def query(visitor):
    queries = (wire.encode(INSTRUMENTS, 0), wire.encode(OPEN_ORDERS, visitor.account, 0))
    sent, replies, end = 0, 0, time.time() + FLOOD_S
    while time.time() < end:
        while sent - replies < QUERIES_AHEAD:
            sent += 1
            visitor.send_query(wire.encode(wire.QUERY, sent) + queries[sent % 2])
        frame = visitor.receive(0.01)
        replies += bool(frame) and frame[0] == wire.REPLY
    return {"replies": replies}


def cancel_orders(visitor):
    """Until a query finds none open."""
    visitor.ask([visitor.number("cancel_all", EVERY)])
    while True:
        visitor.send_query(wire.encode(wire.QUERY, 1, OPEN_ORDERS, visitor.account, 0))
        while not (frame := visitor.receive(0.05)) or frame[0] != wire.REPLY:
            pass
        _, _, _, _, _, count, *_ = wire.decode(frame[1:])
        if not count:
            return {"accepted": 1}


def main():
    what, address, authority, key = json.load(sys.stdin)
    visitor = Visitor(tuple(address), authority, key)
    print(json.dumps({
        "orders": lambda: flood(visitor, lambda: visitor.number("new", PROBED[0], buy=True, price=1, quantity=1)),
        "queries": lambda: query(visitor),
        "cancels of nothing": lambda: flood(visitor, lambda: visitor.number("cancel", PROBED[1], target=2**40)),
        "cancels of its orders": lambda: cancel_orders(visitor)}[what]()))


if __name__ == "__main__":
    main()
