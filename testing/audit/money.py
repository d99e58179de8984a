"""Checks of what moved, and of its record. Each takes the `Checks` of a record."""

import csv
from collections import Counter
from datetime import datetime, timezone
from itertools import product

from checks import numbered, require, require_same
from record import Answer, Execution
from venue import ASSETS, LISTINGS, decimal, fee, house_of

# A leader reads its clock once for many entries, and may be frozen between the reading and an entry.
CLOCK_SLACK_S = 1


def amount(units, asset):
    return "-" * (units < 0) + decimal(abs(units), "0." + "1".zfill(ASSETS[asset][1]))


def instant(time_ms):
    return f"{datetime.fromtimestamp(time_ms // 1000, timezone.utc):%Y-%m-%dT%H:%M:%S}.{time_ms % 1000:03}Z"


def exact_legs(checks):
    """8  A fill moves exactly its price times its quantity, in its instrument's two assets"""
    expected = []
    for instrument, taker_side, price, lots, stamp, *orders in checks.matcher.fills.values():
        terms = LISTINGS[instrument]
        for order in orders:
            side = "buy" if order.buy else "sell"
            paid, cost = terms.funds(order.buy, price, lots)
            got, proceeds = terms.proceeds(order.buy, price, lots)
            charged, house = fee(proceeds, side != taker_side), house_of(checks.record.layout.group_of(order.account))
            for account, kind, asset, units in ((order.account, side, paid, -cost), (order.account, side, got, proceeds),
                                                (order.account, "fee", got, -charged), (house, "fee", got, charged)):
                if units:
                    expected.append(f"{account},{asset},{ASSETS[asset][0]},{instant(stamp.time_ms)},{kind},"
                                    f"{stamp.trade_id},{terms.symbol},{decimal(price, terms.tick)},"
                                    f"{decimal(lots, terms.lot)},{order.number},{amount(units, asset)}")
    legs = [line.rsplit(",", 2)[0] for line in checks.record.statements
            if line.split(",", 5)[4] in ("buy", "sell", "fee")]
    require_same("the statements' legs", sorted(legs), sorted(expected))
    for row in (row.split(",") for point in checks.record.checkpoints for row in point.balances):
        asset, available, frozen = map(int, row[1:4])
        require_same("a balance in decimals", row[4:],
                     [*map(str, ASSETS[asset]), amount(available, asset), amount(frozen, asset)])
    pairs = Counter(LISTINGS[fill[0]].symbol for fill in checks.matcher.fills.values())
    require(len(pairs) == 3, "not every pair traded", pairs)
    return f"{len(legs):,} legs, each with its trade's time and ID, of trades in {dict(pairs)}"


def statements_equal_balances(checks):
    """8  Each statement adds up, and closes at the cluster's balance"""
    record = checks.record
    require_same("the statements' transfers", sorted(transfers_in(record.statements)), applied_transfers(record))
    require_adds_up(record.statements, record.checkpoints[-1].balances)
    return f"{len(record.statements):,} lines for {len(holdings(record.checkpoints[-1].balances))} holdings"


def require_adds_up(statements, closing):
    balances = Counter()
    for account, asset, _, _, kind, reference, *_, moved, balance, units in csv.reader(statements):
        holding = int(account), int(asset)
        balances[holding] += int(moved.replace(".", "") or 0)
        require(0 <= int(units) == balances[holding] and balance == amount(int(units), int(asset)),
                "a statement does not add up, or is overdrawn", holding, kind, reference, units, balances[holding])
    require_same("closing balances", sorted((+balances).items()), sorted(holdings(closing).items()))


def holdings(balances):
    """What `balances` printed, available and frozen together, by (account, asset)."""
    rows = ([int(field) for field in row.split(",")[:4]] for row in balances)
    return Counter({(account, asset): free + frozen for account, asset, free, frozen in rows if free + frozen})


def transfers_in(statements):
    return [(row[5], int(row[0]), int(row[1]), int(row[10].replace(".", ""))) for row in csv.reader(statements)
            if row[4] in ("deposit", "withdrawal")]


def applied_transfers(record):
    return sorted({transfer[:4] for transfer in record.transfers if transfer.applied})


def transfers_once(checks):
    """8  A transfer is applied once, and is once in the changes stream and in every ledger"""
    record, published = checks.record, []
    for transfer in record.transfers:
        require(transfer.applied == (transfer.units > -10**18), "a transfer got the wrong answer", transfer)
    for group, (stream, rows) in enumerate(checks.changes.items(), 1):
        transfers = [(row[9], *map(int, row[6:9])) for row in rows if row[5] == "transferred"]
        require(all(record.layout.group_of(account) == group for _, account, _, _ in transfers),
                f"{stream} has another group's transfer")
        published += transfers
        places = [int(row[3]) for row in rows]
        require(places == sorted(places) and places[-1] <= len(record.tails[f"trades-{group}"]),
                f"{stream} is not in the order of the trades")
        for (ledger, _), lines in (copy for copy in record.ledgers.items() if copy[0][1] == stream):
            require_same(f"{stream} in {ledger}",
                         [row if row[4] == "transfer" else row[:4] for row in (line.split(",") for line in lines)],
                         [[row[0], *row[2:5], *(["transfer", *row[6:]] if row[5] == "transferred" else [])]
                          for row in rows])
    require_same("published transfers", sorted(published), applied_transfers(record))
    keys = {transfer.key for transfer in record.transfers}
    paid = Counter(key for key, *_ in published)
    require(max(paid.values()) == 1, "one ID was paid twice", paid.most_common(1))
    require(all(rival.key in keys for rival in record.rivals), "two transfers raced for an ID, and both lost")
    own = {transfer[:4] for transfer in record.transfers}
    require(record.rivals and not any(rival[:4] in own for rival in record.rivals),
            "a repeat was taken for another transfer, or no ID was given to two")
    require(len(keys) < len(record.transfers), "no transfer was repeated")
    return (f"{len(published)} applied and {len(keys) - len(published)} refused; {len(record.transfers) - len(keys)} "
            f"repeats, and {sum(transfer.attempts - 1 for transfer in record.transfers)} retries after a failure; "
            f"{len(record.rivals)} refused because another account's had their ID")


def one_disk_loses_nothing(checks):
    """8  The loss of any one disk loses no trade"""
    record = checks.record
    emptied = {node for node, how, after_trim in record.lost_disks if how == "empty" and after_trim}
    require(emptied >= {ledger for ledger, _ in record.ledgers}, "not every ledger lost its disk", emptied)
    streams = record.layout.names("trades")
    for ledger, stream in (place for place in record.ledgers if place[1] in streams):
        require_same(f"{stream} in {ledger}", record.ledgers[ledger, stream], checks.matcher.rows[stream])
    trimmed = {read.stream: read.last for read in record.checkpoints[0].reads if read.stream in streams}
    return (f"{len(emptied)} disks emptied in turn, every ledger's among them; each has all trades, with the "
            f"{sum(trimmed.values()):,} that had been trimmed")


def one_time_and_id(checks):
    """8  An execution has one time, and a trade one ID, in every interface"""
    record, count = checks.record, 0
    for account, trading in record.accounts.items():
        require_same(f"stamps of account {account}", [report.stamp for report in numbered(trading.reports)],
                     [report.stamp for report in trading.replayed])
        executions = numbered(trading.replayed, Execution)
        count += len(executions)
        for group in range(1, record.layout.groups + 1):
            require_same(f"stamps of account {account} in matching-{group}",
                         [report.stamp for report in executions
                          if record.layout.group_of(report.body.instrument) == group],
                         [stamp for _, stamp in checks.matcher.executions[account, group]])
        for report in numbered(trading.replayed, Answer):
            sent, answered = trading.created[report.body.request - 1], checks.answers[account, report.body.request].at
            require(sent - CLOCK_SLACK_S <= report.stamp.time_ms / 1000 <= answered,
                    "a time is not between the request and its answer", report, sent, answered)
    require(record.prints, "market data showed no trade")
    require_same("market data's trades", record.prints,
                 [checks.matcher.fills.get(trade[-1].trade_id, ())[:5] for trade in record.prints])
    require(len(set(record.prints)) == len(record.prints), "market data showed a trade twice")
    return f"{count:,} executions and {len(record.prints):,} trades of market data agree with the streams"


def averages_exact(checks):
    """-  An order's average price and fees are those of its fills, whatever it is amended to"""
    count = 0
    for account, trading in checks.record.accounts.items():
        for reports, group in product((trading.reports, trading.replayed), range(1, checks.record.layout.groups + 1)):
            seen = [report.body for report in numbered(reports, Execution)
                    if checks.record.layout.group_of(report.body.instrument) == group]
            require_same(f"executions of account {account}", seen,
                         [body for body, _ in checks.matcher.executions[account, group]])
        require(not any(body.kind == "amended" and body.buy and body.price * (body.open + body.filled) >= 2**63
                        for body in (report.body for report in numbered(trading.reports, Execution))),
                f"account {account} amended a buy to where its price times its total overflows")
        count += sum(report.body.kind == "amended" and report.body.filled > 0
                     for report in numbered(trading.reports, Execution))
    return f"{count:,} amends of orders that had traded"


ALL = (exact_legs, averages_exact, statements_equal_balances, transfers_once, one_disk_loses_nothing, one_time_and_id)
