"""A plain matcher with funds, from docs/matching.md and docs/orders.md. It says what accepted requests must cause."""

from collections import Counter, defaultdict

from record import Execution


class Order:
    def __init__(self, request):
        self.account, self.number, self.instrument = request.account, request.number, request.instrument
        self.buy, self.price, self.open = request.buy, request.price, request.quantity
        self.filled = self.improvement = 0

    def funds(self, lots):
        """The holding that these lots freeze, and how much of it."""
        return ((self.account, 0), self.price * lots) if self.buy else ((self.account, self.instrument), lots)


class Matcher:
    def __init__(self, deposits, layout):
        self.layout = layout
        self.available, self.frozen = Counter(deposits), Counter()
        self.levels = defaultdict(dict)  # By (instrument, buy), then by price: orders, oldest first.
        self.resting = defaultdict(dict)  # By (account, instrument), then by request.
        self.rows = {stream: [] for stream in layout.streams()}
        self.causes = {stream: [] for stream in layout.streams()}  # The request behind each row.
        self.trades = defaultdict(list)  # By (stream, matching group), until `publish_trades`.
        self.executions = defaultdict(list)  # By (account, matching group).
        self.group = self.sequence = self.request = None

    def apply(self, sequence, request):
        self.group, self.sequence, self.request = self.layout.group_of(request.instrument), sequence, request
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
            self.executions[request.account, self.group].append(Execution("missed", request.number, request.instrument))
            if order:
                self._release(order, order.open)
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

    def _enter(self, order, tif):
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
        if order.open and (killed or meets_own or tif == "ioc"):
            self._take_off(order, order.open)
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
        result_id = self._result("fill", taker.instrument, taker.account, taker.number, maker.account, maker.number,
                                 price, lots)
        self.trades[f"trades-{self.layout.group_of(taker.account)}", self.group].append(
            (self.request, (self.group, result_id, taker.instrument, buyer.account, seller.account, price, lots)))
        for order, sign in ((buyer, 1), (seller, -1)):
            self.available[order.account, 0] -= sign * price * lots
            self.available[order.account, order.instrument] += sign * lots
            beat = abs(order.price - price)
            order.filled += lots
            order.improvement += beat * lots
            self._shrink(order, lots, "fill", maker=order is maker, beat=beat)

    def _take_off(self, order, lots):
        kind = "cancelled" if lots == order.open else "reduced"
        self._result(kind, order.instrument, order.account, order.number, "", "", "", lots)
        self._shrink(order, lots, kind, cause=self.request.number)

    def _shrink(self, order, lots, kind, **details):
        order.open -= lots
        self._release(order, lots)
        self.executions[order.account, self.group].append(Execution(
            kind, order.number, order.instrument, order.buy, order.price, lots, order.open, order.filled,
            order.improvement, **details))
        if not order.open and self.resting[order.account, order.instrument].pop(order.number, None):
            levels = self.levels[order.instrument, order.buy]
            levels[order.price].remove(order)
            if not levels[order.price]:
                del levels[order.price]

    def _release(self, order, lots):
        holding, amount = order.funds(lots)
        self.available[holding] += amount
        self.frozen[holding] -= amount

    def _result(self, *fields):
        return self._emit(f"results-{self.group}", self.request, self.sequence, *fields)

    def _emit(self, stream, cause, *fields):
        rows = self.rows[stream]
        rows.append(",".join(map(str, (len(rows) + 1, len(rows), *fields))))
        self.causes[stream].append(cause)
        return len(rows)
