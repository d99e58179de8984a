"""Reads a stream's Kafka topic as a `read_committed` consumer would, and decodes it as docs/reference/streams.md describes."""

import io
import re
import socket
import struct
from collections.abc import Iterable

from cluster import Stuck
from layout import generation_of
from venue import LISTINGS
from wire import decode, number_at, unzigzag

FETCH, METADATA, VERSION, ALL_TOPICS = 1, 3, 4, -1
READ_COMMITTED, TRANSACTIONAL, CONTROL = 1, 16, 32
CLOSING = struct.pack(">Bq", 1, -1)
REASONS = ("requested", "unfilled", "post_only", "self_trade", "halted", "deadline", "price_band", "disconnect",
           "operator", "expired", "market_phase", "cash_spent")


class Reply(io.BytesIO):
    def take(self, layout):
        return struct.unpack(">" + layout, self.read(struct.calcsize(">" + layout)))

    def count(self):
        return max(0, self.take("i")[0])

    def text(self):
        return self.read(max(0, self.take("h")[0])).decode()


def read(bootstrap, cluster_id, stream):
    """The stream's messages, as the rows that `kestrel sync` would print."""
    host, port = bootstrap.split(",")[0].rsplit(":", 1)
    leaders = _leaders((host, int(port)))
    series = _series(leaders, f"kestrel.{cluster_id}.{stream}")
    rows: list[str] = []
    for name in series:
        more = _rows(leaders[name], name, stream)
        # A later topic starts by repeating the end of those before it, exactly.
        repeats = len(rows) - rows.index(more[0]) if more and more[0] in rows else 0
        rows += more[repeats:] if more[:repeats] == rows[len(rows) - repeats:][:len(more)] else more
    return rows


def _rows(broker: tuple[str, int] | None, name: str, stream: str) -> list[str]:
    topic = struct.pack(">ih", 1, len(name)) + name.encode()
    rows, offset, end = [], 0, 1
    while offset < end:
        reply = _call(broker, FETCH, struct.pack(">iiiib", -1, 100, 1, 1 << 26, READ_COMMITTED) + topic
                      + struct.pack(">iiqi", 1, 0, offset, 1 << 26))
        reply.take("ii"), reply.text(), reply.take("ii")
        error, _, end = reply.take("hqq")
        if error:
            raise Stuck(f"Kafka refused to read {stream} with error {error}")
        aborted = {reply.take("qq") for _ in range(reply.count())}
        values, offset = _committed_values(reply.read(reply.count()), aborted, offset)
        rows += [_row(stream, value) for value in values if not value.startswith(CLOSING)]
    return rows


def _call(address, api, body):
    request = struct.pack(">hhih", api, VERSION, 1, -1) + body
    with socket.create_connection(address, timeout=30) as link, link.makefile("rb") as incoming:
        link.sendall(struct.pack(">i", len(request)) + request)
        return Reply(incoming.read(int.from_bytes(incoming.read(4), "big"))[4:])


def _series(topics: Iterable[str], first: str) -> list[str]:
    """A repair starts a stream afresh in a new topic. After a restore or a forced admission it goes on in one."""
    moved = [topic for topic in topics if topic.startswith(first + ".from-")]
    series = [first]
    for topic in sorted(moved, key=lambda topic: list(map(int, re.findall("[0-9]+", topic[len(first):])))):
        series = [*series, topic] if ".life-" in topic else [topic]
    return series


def _leaders(bootstrap: tuple[str, int]) -> dict[str, tuple[str, int] | None]:
    """The broker that leads each topic. Kestrel's have one partition."""
    reply = _call(bootstrap, METADATA, struct.pack(">ib", ALL_TOPICS, 0))
    reply.take("i")
    brokers = {}
    for _ in range(reply.count()):
        (broker,), host, (port,), _ = reply.take("i"), reply.text(), reply.take("i"), reply.text()
        brokers[broker] = host, port
    reply.text(), reply.take("i")
    leaders = {}
    for _ in range(reply.count()):
        _, name, _ = reply.take("h"), reply.text(), reply.take("b")
        for _ in range(reply.count()):
            leaders[name] = brokers.get(reply.take("hii")[-1])
            for _ in ("replicas", "those in sync"):
                reply.take(f"{reply.count()}i")
    return leaders


def _committed_values(batches, aborted, offset):
    """`aborted` has the producer and first offset of each aborted transaction. Also returns the next offset."""
    values, aborting, position = [], set(), 0
    while position + 61 <= len(batches):
        base, length, _, _, _, attributes, last, _, _, producer, _, _, count = struct.unpack_from(
            ">qiibIhiqqqhii", batches, position)
        if position + 12 + length > len(batches):
            break
        begun = {entry for entry in aborted if entry[1] <= base + last}
        aborted -= begun
        aborting.update(entry[0] for entry in begun)
        if attributes & CONTROL:
            aborting.discard(producer)
        elif not (attributes & TRANSACTIONAL and producer in aborting):
            values += _values(batches, position + 61, count)
        position, offset = position + 12 + length, base + last + 1
    return values, offset


def _values(data, position, count):
    for _ in range(count):
        length, start = number_at(data, position)  # Kafka's lengths are zigzag numbers: twice their value.
        position, field = start + length // 2, start + 1
        for _ in ("timestamp", "offset", "absent key", "value length"):
            size, field = number_at(data, field)
        yield data[field:field + size // 2]


def _row(stream, value):
    _, previous, _, message_id, _, length = struct.unpack_from(">BqIqIB", value)
    kind, group = stream.split("-")
    if kind == "changes":  # Its time, its place among the trades and its number.
        fields = decode(value[26:] + bytes(1))[:3]
    elif kind == "trades":
        *fields, generation, taker_buys, buyers_request, sellers_request, maker_fee, taker_fee, auction = _padded(
            decode(value[26:26 + length]), 15)
        fields += [f"{generation}-{fields[0]}-{fields[1]}", "buy" if taker_buys else "sell", buyers_request,
                   sellers_request, unzigzag(maker_fee), taker_fee]
        if auction not in (0, fields[2] not in LISTINGS):  # Those have no auctions, and `tail` has no such column.
            fields.append(f"auction {auction}")
    else:
        fields = _result(decode(value[26:26 + length]), f"{generation_of(message_id)}-{group}-{message_id}")
    return ",".join(map(str, (message_id, previous, *fields)))


def _result(fields, trade_id):
    kind, addressees = fields[0] & 7, {0: 0, 8: 2, 24: 5}[fields[0] & 24]
    sequence, instrument, account, request, *rest = fields[1 + addressees:]
    if kind in (0, 4):
        *rest, maker_rate, taker_rate = _padded(rest, 7)
        name, rest = "fill", [*rest, trade_id, unzigzag(maker_rate), taker_rate, ""]
    elif kind == 3:
        name, rest = "missed", ["", "", "", "", *rest, "", "", "", ""]
    elif kind == 1:
        *rest, reason = _padded(rest, 3)
        name, rest = "cancelled", ["", "", "", *rest, "", "", "", REASONS[reason]]
    elif len(rest) == 4:  # A reduction that goes on with a price and open lots.
        name, rest = "amended", ["", "", *rest[2:], rest[1], "", "", "", ""]
    else:
        name, rest = "reduced", ["", "", "", *rest, "", "", "", ""]
    return [sequence, name, instrument, account, request, *rest]


def _padded(fields: list[int], count: int) -> list[int]:
    """A message leaves out the zeroes at its end."""
    return [*fields, *[0] * (count - len(fields))]
