"""A plain matcher with funds, from docs/trading/matching.md and docs/trading/orders.md. It says what accepted requests must cause."""

from collections import Counter, defaultdict

from record import Execution, Stamp
from venue import LISTINGS, MAKER_BPS, TAKER_BPS, fee, house_of

GENERATION = 1


class Order:
    def __init__(self, request):
        self.account, self.number, self.instrument = request.account, request.number, request.instrument
        self.buy, self.price, self.open = request.buy, request.price, request.quantity
        self.filled = self.improvement = 0
        self.post_only = request.tif == "post"

    def funds(self, lots):
        """The holding that these lots freeze, and how much of it."""
        asset, units = LISTINGS[self.instrument].funds(self.buy, self.price, lots)
        return (self.account, asset), units


class Matcher:
    def __init__(self, deposits, layout):
        self.layout = layout
        self.available, self.frozen = Counter(deposits), Counter()
        self.levels = defaultdict(dict)  # By (instrument, buy), then by price: orders, oldest first.
        self.resting = defaultdict(dict)  # By (account, instrument), then by request.
        self.rows = {stream: [] for stream in layout.matched_streams()}
        self.causes = {stream: [] for stream in layout.matched_streams()}  # The request behind each row.
        self.trades = defaultdict(list)  # By (stream, matching group), until `publish_trades`.
        self.executions = defaultdict(list)  # By (account, matching group): (body, stamp).
        self.fills = {}  # By trade ID: (instrument, taker's side, price, lots, stamp, buyer's order, seller's order).
        self.group = self.sequence = self.request = self.time_ms = None

    def copy_result(self, sequence, request, row):
        """A result on an instrument that is not modelled, which still takes its ID."""
        self._emit(f"results-{self.layout.group_of(request.instrument)}", request, sequence, row.split(",", 3)[3])

    def apply(self, sequence, request, time_ms):
        self.group, self.sequence, self.request = self.layout.group_of(request.instrument), sequence, request
        self.time_ms = time_ms
        mine = self.resting[request.account, request.instrument]
        order = Order(request) if request.action in ("new", "replace") else None
        if order:
            self._release(order, -order.open)

        if request.action == "new":
            self._enter(order, request.tif)
        elif request.action == "cancel_all":
            for target in list(mine.values()):
                self._take_off(target, target.open)
        elif (target := mine.get(request.target)) is None:
            self._result("missed", request.instrument, request.account, request.number, "", "", "", "")
            self.executions[request.account, self.group].append(
                (Execution("missed", request.number, request.instrument), Stamp(time_ms)))
            if order:
                self._release(order, order.open)
        elif request.action == "amend":
            self._amend(target, request)
        else:
            self._take_off(target, min(request.quantity, target.open) if request.action == "reduce" else target.open)
            if order:
                self._enter(order, request.tif)

    def publish_trades(self, stream, groups):
        """Matching groups have no order among themselves, so `groups` says whose trade comes next."""
        waiting = {group: iter(self.trades[stream, group]) for group in range(1, self.layout.groups + 1)}
        trades = [trade for group in groups if group in waiting and (trade := next(waiting[group], None))]
        for cause, fields in trades + [trade for rest in waiting.values() for trade in rest]:
            self._emit(stream, cause, *fields)

    def balances(self):
        return [f"{account},{asset},{self.available[account, asset]},{self.frozen[account, asset]}"
                for account, asset in sorted(self.available)]

    def _amend(self, order, request):
        lots = request.quantity - order.filled
        if lots <= 0:
            self._take_off(order, order.open)
            return
        keeps_place = request.price == order.price and lots <= order.open
        if not keeps_place:
            self._remove(order)
        self._release(order, order.open)
        order.improvement += (request.price - order.price) * order.filled * (1 if order.buy else -1)
        taken_off, order.price, order.open = max(0, order.open - lots), request.price, lots
        self._release(order, -lots)
        self._result("amended", order.instrument, order.account, order.number, "", "", order.price, lots)
        self._report(order, taken_off, "amended", cause=request.number)
        if not keeps_place:
            self._enter(order, "post" if order.post_only else request.tif)

    def _enter(self, order, tif):
        if 0 < self.request.deadline_ms < self.time_ms:
            self._take_off(order, order.open, "deadline")
            return
        makers, lots, meets_own = [], 0, False
        for maker in self._crossing(order):
            meets_own = maker.account == order.account
            if meets_own:
                break
            makers.append(maker)
            lots += maker.open
            if lots >= order.open:
                break
        killed = tif == "post" and (makers or meets_own) or tif == "fok" and lots < order.open
        if not killed:
            for maker in makers:
                self._fill(order, maker)
        if killed:
            self._take_off(order, order.open, "post_only" if tif == "post" else "unfilled")
        elif order.open and (meets_own or tif == "ioc"):
            self._take_off(order, order.open, "self_trade" if meets_own else "unfilled")
        elif order.open:
            self.levels[order.instrument, order.buy].setdefault(order.price, []).append(order)
            self.resting[order.account, order.instrument][order.number] = order

    def _crossing(self, order):
        levels = self.levels[order.instrument, not order.buy]
        for price in sorted(levels, reverse=not order.buy):
            if price <= order.price if order.buy else price >= order.price:
                yield from levels[price]

    def _fill(self, taker, maker):
        lots, price = min(taker.open, maker.open), maker.price
        buyer, seller = (taker, maker) if taker.buy else (maker, taker)
        stamp = Stamp(self.time_ms, f"{GENERATION}-{self.group}-{len(self.rows[f'results-{self.group}']) + 1}")
        side, terms = "buy" if taker.buy else "sell", LISTINGS[taker.instrument]
        result_id = self._result("fill", taker.instrument, taker.account, taker.number, maker.account, maker.number,
                                 price, lots, trade_id=stamp.trade_id)
        fees, charges = [], {}
        for order in (maker, taker):
            asset, units = terms.proceeds(order.buy, price, lots)
            fees.append(fee(units, order is maker))
            if fees[-1]:
                charges[order.buy] = {"fee": fees[-1], "fee_asset": asset}
                self.available[order.account, asset] -= fees[-1]
                self.available[house_of(self.layout.group_of(order.account)), asset] += fees[-1]
        self.trades[f"trades-{self.layout.group_of(taker.account)}", self.group].append((self.request, (
            self.group, result_id, taker.instrument, buyer.account, seller.account, price, lots, *stamp, side,
            buyer.number, seller.number, *fees)))
        self.fills[stamp.trade_id] = (taker.instrument, side, price, lots, stamp, buyer, seller)
        for order, sign in ((buyer, 1), (seller, -1)):
            self.available[order.account, terms.quote] -= sign * price * lots * terms.quote_units
            self.available[order.account, terms.base] += sign * lots * terms.base_units
            beat = abs(order.price - price)
            order.filled += lots
            order.improvement += beat * lots
            self._shrink(order, lots, "fill", trade_id=stamp.trade_id, maker=order is maker, beat=beat,
                         **charges.get(order.buy, {}))

    def _take_off(self, order, lots, reason="requested"):
        kind = "cancelled" if lots == order.open else "reduced"
        self._result(kind, order.instrument, order.account, order.number, "", "", "", lots,
                     reason=reason if kind == "cancelled" else "")
        self._shrink(order, lots, kind, cause=self.request.number)

    def _shrink(self, order, lots, kind, **details):
        order.open -= lots
        self._release(order, lots)
        self._report(order, lots, kind, **details)
        if not order.open:
            self._remove(order)

    def _report(self, order, lots, kind, trade_id="", **details):
        self.executions[order.account, self.group].append((Execution(
            kind, order.number, order.instrument, order.buy, order.price, lots, order.open, order.filled,
            order.improvement, **details), Stamp(self.time_ms, trade_id)))

    def _remove(self, order):
        if self.resting[order.account, order.instrument].pop(order.number, None):
            levels = self.levels[order.instrument, order.buy]
            levels[order.price].remove(order)
            if not levels[order.price]:
                del levels[order.price]

    def _release(self, order, lots):
        holding, amount = order.funds(lots)
        self.available[holding] += amount
        self.frozen[holding] -= amount

    def _result(self, *fields, trade_id="", reason=""):
        rates = (MAKER_BPS * 100, TAKER_BPS * 100) if trade_id else ("", "")
        return self._emit(f"results-{self.group}", self.request, self.sequence, *fields, self.time_ms, trade_id, *rates,
                          reason)

    def _emit(self, stream, cause, *fields):
        rows = self.rows[stream]
        rows.append(",".join(map(str, (len(rows) + 1, len(rows), *fields))))
        self.causes[stream].append(cause)
        return len(rows)
