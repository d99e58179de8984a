"""A plain matcher with funds, from docs/matching.md and docs/orders.md. It says what accepted requests must cause."""

from collections import Counter, defaultdict

from record import RESULTS, TRADES, Execution


class Order:
    def __init__(self, request):
        self.account, self.number, self.instrument = request.account, request.number, request.instrument
        self.buy, self.price, self.open = request.buy, request.price, request.quantity
        self.filled = self.improvement = 0

    def funds(self, lots):
        """The holding that these lots freeze, and how much of it."""
        return ((self.account, 0), self.price * lots) if self.buy else ((self.account, self.instrument), lots)


class Matcher:
    def __init__(self, deposits):
        self.available, self.frozen = Counter(deposits), Counter()
        self.levels = defaultdict(dict)  # By (instrument, buy), then by price: orders, oldest first.
        self.resting = defaultdict(dict)  # By (account, instrument), then by request.
        self.rows = {RESULTS: [], TRADES: []}
        self.causes = {RESULTS: [], TRADES: []}  # The request behind each row.
        self.executions = defaultdict(list)
        self.unfunded = []
        self.sequence = self.request = None

    def apply(self, sequence, request):
        self.sequence, self.request = sequence, request
        mine = self.resting[request.account, request.instrument]
        order = Order(request) if request.action in ("new", "replace") else None
        if order:
            holding, amount = order.funds(order.open)
            if amount > self.available[holding]:
                self.unfunded.append(request)
            self._release(order, -order.open)

        if request.action == "new":
            self._enter(order, request.tif)
        elif request.action == "cancel_all":
            for target in list(mine.values()):
                self._take_off(target, target.open)
        elif (target := mine.get(request.target)) is None:
            self._emit(RESULTS, sequence, "missed", request.instrument, request.account, request.number, "", "", "", "")
            self.executions[request.account].append(Execution("missed", request.number, request.instrument))
            if order:
                self._release(order, order.open)
        else:
            self._take_off(target, min(request.quantity, target.open) if request.action == "reduce" else target.open)
            if order:
                self._enter(order, request.tif)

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
        result_id = self._emit(RESULTS, self.sequence, "fill", taker.instrument, taker.account, taker.number,
                               maker.account, maker.number, price, lots)
        self._emit(TRADES, 1, result_id, taker.instrument, buyer.account, seller.account, price, lots)
        for order, sign in ((buyer, 1), (seller, -1)):
            self.available[order.account, 0] -= sign * price * lots
            self.available[order.account, order.instrument] += sign * lots
            beat = abs(order.price - price)
            order.filled += lots
            order.improvement += beat * lots
            self._shrink(order, lots, "fill", maker=order is maker, beat=beat)

    def _take_off(self, order, lots):
        kind = "cancelled" if lots == order.open else "reduced"
        self._emit(RESULTS, self.sequence, kind, order.instrument, order.account, order.number, "", "", "", lots)
        self._shrink(order, lots, kind, cause=self.request.number)

    def _shrink(self, order, lots, kind, **details):
        order.open -= lots
        self._release(order, lots)
        self.executions[order.account].append(Execution(
            kind, order.number, order.instrument, order.buy, order.price, lots, order.open, order.filled,
            order.improvement, **details))
        if not order.open and self.resting[order.account, order.instrument].pop(order.number, None):
            self.levels[order.instrument, order.buy][order.price].remove(order)

    def _release(self, order, lots):
        holding, amount = order.funds(lots)
        self.available[holding] += amount
        self.frozen[holding] -= amount

    def _emit(self, stream, *fields):
        rows = self.rows[stream]
        rows.append(",".join(map(str, (len(rows) + 1, len(rows), *fields))))
        self.causes[stream].append(self.request)
        return len(rows)
