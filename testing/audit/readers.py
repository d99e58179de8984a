"""Reads what a quiet cluster holds: its balances, streams, ledgers, statements and topics."""

from datetime import datetime, timedelta, timezone

import topics
from cluster import unguarded

LEDGER_COLUMNS = {
    "trades": "id, id - 1, matching_group, result_id, instrument, buyer, seller, price, quantity, time_ms, trade_id,"
              " taker_side, buyer_request, seller_request, maker_fee, taker_fee",
    "changes": "id, time_ms, after_trade_id, number, kind, account, asset, units, name"}


def balances(cluster):
    return cluster.run("balances").splitlines()[1:]


def rows(cluster, stream, first, last):
    if last < first:
        return []
    printed = cluster.run("tail", "--stream", stream, "--from", first, "--count", last - first + 1)
    return unguarded(printed).splitlines()[1:]


def ledgers(cluster, layout):
    """By (ledger, stream)."""
    return {(name, stream): [",".join(map(str, row)) for row in cluster.query_ledger(
                name, f"SELECT {columns} FROM {kind} WHERE oms_group = {group} ORDER BY id")]
            for name in cluster.members("ledger") for kind, columns in LEDGER_COLUMNS.items()
            for group, stream in enumerate(layout.names(kind), 1)}


def statements(cluster, since):
    lines, day = [], datetime.fromtimestamp(since, timezone.utc).date()
    while day <= datetime.now(timezone.utc).date():
        lines += unguarded(cluster.run("statement", "--date", day)).splitlines()[1:]
        day += timedelta(days=1)
    return lines


def kafka(cluster, bootstrap, streams):
    return {stream: topics.read(bootstrap, cluster.id, stream) for stream in streams if bootstrap}


def verify(cluster):
    done = cluster.attempt("verify")
    return done.returncode, done.stdout + done.stderr
