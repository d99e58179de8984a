package io.kestrel.reference;

import io.kestrel.protocol.Action;
import io.kestrel.protocol.CancelReason;
import io.kestrel.protocol.Phase;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Result;
import io.kestrel.protocol.SelfTrade;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.protocol.TradingState;
import io.kestrel.protocol.machine.Directive;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The matching rules in their plainest form. Tests, the simulator and {@code verify} compare the real books with it, so
 * it shares no code with them.
 */
public final class ReferenceMatcher {
    private record OrderId(int instrument, int account, long request) {
        /** A record's own hash gives hundreds of one instrument's orders the same value. */
        @Override
        public int hashCode() {
            return Long.hashCode((((long) instrument << Integer.SIZE) + account) * 0x9E3779B97F4A7C15L + request);
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof OrderId id
                    && id.instrument == instrument
                    && id.account == account
                    && id.request == request;
        }
    }

    /** A waiting stop is kept on the side opposite to its own, by its stop price. */
    private record Side(int instrument, boolean waiting, boolean buy) {}

    private record Owner(int instrument, int account, boolean waiting) {}

    private static final class Market {
        long lastPrice;
        long reference;
        int bandBps;
        Phase phase = Phase.CONTINUOUS;
        boolean unsettled;

        /** An auction's orders have yet to trade, which they do only once trading is continuous. */
        boolean hasGathered;

        boolean hasBand() {
            return reference != 0 && bandBps != 0;
        }

        long edge(boolean buy) {
            if (!hasBand()) {
                return buy ? Long.MAX_VALUE : 1;
            }
            BigInteger middle = BigInteger.valueOf(reference);
            BigInteger width = middle.multiply(BigInteger.valueOf(bandBps)).divide(BigInteger.valueOf(10_000));
            return (buy
                            ? middle.add(width).min(BigInteger.valueOf(Long.MAX_VALUE))
                            : middle.subtract(width).max(BigInteger.ONE))
                    .longValue();
        }
    }

    private record Setting(TradingState state, long sequence, int omsGroup, boolean eased) {}

    private static final class Order {
        final OrderId id;
        final boolean buy;
        /** A market buy's is the cash that it has left. */
        long price;

        long arrival;
        long open;
        long filled;
        boolean isProtected;
        long makerRate;
        long takerRate;
        TimeInForce tif;
        final boolean postOnly;
        final int options;
        final long expiryMs;

        /** The last price has reached its stop, and it waits only for its turn. */
        boolean due;

        /** Zero once it has been triggered. */
        long stopPrice;

        Order(Request request) {
            id = new OrderId(request.instrument, request.account, request.number);
            buy = request.buy;
            price = request.price;
            open = request.quantity;
            makerRate = request.makerRate;
            takerRate = request.takerRate;
            tif = request.tif;
            postOnly = tif == TimeInForce.POST;
            options = request.options;
            expiryMs = request.expiryMs;
            stopPrice = request.stopPrice;
        }

        boolean isMarket() {
            return (options & Request.MARKET) != 0;
        }

        boolean accepts(long other, long limit) {
            return buy ? other <= limit : other >= limit;
        }
    }

    private final Map<OrderId, Order> open = new HashMap<>();
    private final Map<Side, NavigableSet<Order>> sides = new HashMap<>();
    private final Map<Owner, Set<Order>> owned = new HashMap<>();
    private final Map<Integer, List<Setting>> settings = new HashMap<>();
    private final List<Long> commands = new ArrayList<>();
    private final Map<Integer, Market> markets = new TreeMap<>();
    private final NavigableSet<Order> expiring = new TreeSet<>(Comparator.<Order>comparingLong(order -> order.expiryMs)
            .thenComparingInt(order -> order.id.account)
            .thenComparingLong(order -> order.id.request));
    private long arrivals;
    private boolean indirect;

    /** The request of the stop that is entering after its wait, or zero. */
    private long enteringStop;

    private List<Result> results = List.of();
    private long sequence;
    private boolean marked;
    private boolean late;
    private long timeMs;

    /** The time of the log entry that the next requests come from, by which their deadlines are judged. */
    public void setTime(long entryTimeMs) {
        timeMs = entryTimeMs;
    }

    /** Applies a request and returns its results. Sequences must rise from call to call. */
    public List<Result> apply(long sequence, Request request) {
        return apply(sequence, request, false);
    }

    /** The same for one that may have the mark {@link Directive#PROTECTED}. */
    public List<Result> apply(long sequence, Request request, boolean isMarked) {
        begin(sequence, false);
        marked = isMarked;
        late = request.deadlineMs != 0 && request.deadlineMs < timeMs;
        CancelReason reason = request.number > 0
                ? CancelReason.REQUESTED
                : request.number == 0 ? CancelReason.DISCONNECT : CancelReason.OPERATOR;
        Order target = open.get(new OrderId(request.instrument, request.account, request.target));
        if (request.action == Action.NEW) {
            enter(request);
        } else if (request.action == Action.CANCEL_ALL) {
            for (boolean waiting : List.of(false, true)) {
                List.copyOf(ownedBy(request.instrument, request.account, waiting))
                        .forEach(order -> cancel(order, reason));
            }
        } else if (target == null) {
            emit(Result.Kind.MISSED, new OrderId(request.instrument, request.account, request.number), 0);
        } else if (request.action == Action.AMEND && request.quantity > target.filled) {
            amend(target, request);
        } else if (request.action == Action.REDUCE && request.quantity < target.open) {
            target.open -= request.quantity;
            emit(Result.Kind.REDUCED, target.id, request.quantity);
        } else {
            cancel(target, reason);
            if (request.action == Action.REPLACE) {
                enter(request);
            }
        }
        triggerStops(request.instrument);
        return results;
    }

    private void begin(long nextSequence, boolean isIndirect) {
        sequence = nextSequence;
        indirect = isIndirect;
        marked = false;
        late = false;
        results = new ArrayList<>();
    }

    /** Gives an amend what order management would have put into it. */
    public void completeAmend(Request amend) {
        Order order = open.get(new OrderId(amend.instrument, amend.account, amend.target));
        amend.totalBefore = order == null || order.isMarket() ? 0 : order.open + order.filled;
        if (order != null && amend.action == Action.AMEND) {
            amend.tif = order.postOnly ? TimeInForce.POST : amend.tif;
            amend.options = order.options & Request.SELF_TRADE;
        }
    }

    /** Cancels the orders whose expiry a date has reached. It comes before each entry's requests, under the last sequence. */
    public List<Result> expire(long lastSequence, long dateMs) {
        begin(lastSequence, true);
        while (!expiring.isEmpty() && expiring.first().expiryMs <= dateMs) {
            cancel(expiring.first(), CancelReason.EXPIRED);
        }
        return results;
    }

    /** Applies an order-management group's directive, and returns its results. */
    public List<Result> follow(long sequence, int omsGroup, Directive directive) {
        begin(sequence, true);
        if (directive instanceof Directive.SetBand band) {
            Market market = market(band.instrument());
            market.bandBps = band.bps();
            market.reference = band.reference() > 0 ? band.reference() : market.reference;
            band.former().forEach(former -> market.reference = referenceAfter(former));
            if (market.lastPrice == 0) {
                market.lastPrice = band.lastPrice();
                market.reference = market.reference == 0 ? band.lastPrice() : market.reference;
            }
            market.unsettled = true;
        } else if (directive instanceof Directive.SetPhase change) {
            market(change.instrument()).hasGathered |= change.phase() == Phase.AUCTION;
            market(change.instrument()).phase = change.phase();
            market(change.instrument()).unsettled = true;
        } else if (directive instanceof Directive.ClearBook clear) {
            inOrder(side -> side.instrument == clear.instrument())
                    .forEach(order -> cancel(order, CancelReason.OPERATOR));
        } else {
            followState(omsGroup, directive);
        }
        for (int instrument : List.copyOf(markets.keySet())) {
            Market market = market(instrument);
            if (market.unsettled && (market.phase == Phase.CONTINUOUS || !market.hasGathered) && !bars(instrument)) {
                market.hasGathered = false;
                market.unsettled = false;
                uncross(instrument);
            }
        }
        return results;
    }

    /** The same price, to the nearest of the new ticks that is a price. */
    private long referenceAfter(Directive.Former former) {
        long reference = market(former.instrument()).reference;
        BigInteger ticks = new BigDecimal(former.tick())
                .multiply(BigDecimal.valueOf(reference))
                .divide(new BigDecimal(former.nextTick()), 0, RoundingMode.HALF_EVEN)
                .toBigInteger();
        return reference == 0
                ? 0
                : ticks.max(BigInteger.ONE)
                        .min(BigInteger.valueOf(Long.MAX_VALUE))
                        .longValue();
    }

    private void followState(int omsGroup, Directive directive) {
        if (directive instanceof Directive.SetState wish) {
            boolean resumes = wish.state() == TradingState.OPEN;
            boolean eases = resumes || state(wish.instrument()).isStricterThan(wish.state());
            List<Setting> history = settings.getOrDefault(wish.instrument(), List.of());
            boolean isCopy = wish.command() == Directive.SetState.PASSED_ON || commands.contains(wish.command());
            Stream<Setting> undone = eases
                    ? history.stream()
                            .filter(old -> old.omsGroup != omsGroup)
                            .reduce((earlier, later) -> later)
                            .stream()
                            .filter(last ->
                                    last.state != TradingState.OPEN || last.equals(history.get(history.size() - 1)))
                    : history.stream().filter(Setting::eased).reduce((earlier, later) -> later).stream()
                            .filter(last -> isCopy);
            boolean undoesUnseen =
                    undone.anyMatch(old -> old.omsGroup != omsGroup && old.sequence > wish.seenVersion());
            if (!undoesUnseen || (resumes && state(wish.instrument()) == TradingState.OPEN)) {
                set(wish.instrument(), new Setting(wish.state(), sequence, omsGroup, eases && !undoesUnseen));
                if (!isCopy && wish.command() != Directive.SetState.ALONE) {
                    commands.add(wish.command());
                    commands.subList(0, Math.max(0, commands.size() - Directive.SetState.KEPT_COMMANDS))
                            .clear();
                }
            }
        } else if (directive instanceof Directive.Restrict wish && !wish.onlyAsks()) {
            set(
                    wish.instrument(),
                    new Setting(wish.state().stricter(state(wish.instrument())), sequence, omsGroup, false));
        } else if (directive instanceof Directive.Protect protect) {
            for (Order order : open.values()) {
                order.isProtected |=
                        order.id.account == protect.account() && order.id.request <= protect.throughRequest();
            }
        }
    }

    private void set(int instrument, Setting setting) {
        settings.computeIfAbsent(instrument, first -> new ArrayList<>()).add(setting);
    }

    /** An instrument's own, or the venue's for 0. */
    public TradingState state(int instrument) {
        List<Setting> history = settings.get(instrument);
        return history == null ? TradingState.OPEN : history.get(history.size() - 1).state;
    }

    /** Cancels the protected orders of a lost group's accounts. */
    public List<Result> pull(long sequence, IntPredicate isLost) {
        begin(sequence, false);
        inOrder(side -> true).stream()
                .filter(order -> order.isProtected && isLost.test(order.id.account))
                .forEach(order -> cancel(order, CancelReason.DISCONNECT));
        return results;
    }

    private List<Order> inOrder(Predicate<Side> wanted) {
        return sides.keySet().stream()
                .filter(wanted)
                .sorted(Comparator.comparingInt(Side::instrument)
                        .thenComparing(Side::waiting)
                        .thenComparing(Side::buy))
                .flatMap(side -> side(side).stream())
                .toList();
    }

    public int restingOrders() {
        return open.size();
    }

    /** The lots that an order still has in the book, or 0. */
    public long openQuantity(int instrument, int account, long request) {
        Order order = open.get(new OrderId(instrument, account, request));
        return order == null ? 0 : order.open;
    }

    /** An open order's price, or 0. */
    public long price(int instrument, int account, long request) {
        Order order = open.get(new OrderId(instrument, account, request));
        return order == null ? 0 : order.price;
    }

    /** An open order's lots, fills included, or 0. */
    public long totalQuantity(int instrument, int account, long request) {
        Order order = open.get(new OrderId(instrument, account, request));
        return order == null ? 0 : order.open + order.filled;
    }

    /** The open lots at each price of one side. */
    public Map<Long, BigInteger> levels(int instrument, boolean buy) {
        Map<Long, BigInteger> levels = new HashMap<>();
        side(instrument, buy)
                .forEach(order -> levels.merge(order.price, BigInteger.valueOf(order.open), BigInteger::add));
        return levels;
    }

    /** It counts the fills itself, and so also checks the total that order management gives the real books. */
    private void amend(Order order, Request request) {
        long lots = request.quantity - order.filled;
        Result amended = emit(Result.Kind.AMENDED, order.id, Math.max(0, order.open - lots));
        amended.price = request.price;
        amended.open = lots;
        // A stop that is to trade at once or not at all stays so.
        if (order.stopPrice == 0 || order.tif == TimeInForce.GTC) {
            order.tif = request.tif;
        }
        if (request.price == order.price && lots <= order.open) {
            order.open = lots;
        } else {
            remove(order);
            order.price = request.price;
            order.open = lots;
            enter(order);
        }
    }

    private void enter(Request request) {
        Order order = new Order(request);
        if ((request.options & Request.CAPPED) != 0) {
            emit(Result.Kind.REDUCED, order.id, request.price - request.quantity);
        }
        enter(order);
    }

    private void enter(Order order) {
        Market market = market(order.id.instrument);
        order.isProtected |= marked;
        order.stopPrice = isTriggered(order) ? 0 : order.stopPrice;
        boolean immediate = order.tif == TimeInForce.IOC || order.tif == TimeInForce.FOK;
        if (late) {
            cancel(order, CancelReason.DEADLINE);
        } else if (order.expiryMs != 0 && order.expiryMs <= timeMs) {
            cancel(order, CancelReason.EXPIRED);
        } else if (bars(order.id.instrument)) {
            cancel(order, CancelReason.HALTED);
        } else if (order.stopPrice != 0) {
            rest(order);
        } else if (market.phase != Phase.CONTINUOUS && immediate) {
            cancel(order, CancelReason.MARKET_PHASE);
        } else if (market.phase == Phase.AUCTION) {
            collect(order);
        } else {
            trade(order, market, immediate, order.tif == TimeInForce.POST || market.phase == Phase.POST_ONLY);
        }
    }

    private void trade(Order taker, Market market, boolean immediate, boolean postOnly) {
        long edge = market.edge(taker.buy);
        boolean clipped = taker.isMarket() || !taker.accepts(taker.price, edge);
        long limit = clipped ? edge : taker.price;
        boolean paysCash = taker.isMarket() && taker.buy;
        NavigableSet<Order> makers = side(taker.id.instrument, !taker.buy);
        boolean mayTrade = !(clipped && (postOnly || !market.hasBand()))
                && (taker.tif != TimeInForce.FOK || canFill(taker, limit, makers));
        long lastPrice = 0;
        while (mayTrade && taker.open > 0 && !makers.isEmpty() && taker.accepts(makers.first().price, limit)) {
            Order maker = makers.first();
            if (postOnly || (paysCash && taker.price < maker.price)) {
                cancel(taker, postOnly ? CancelReason.POST_ONLY : CancelReason.CASH_SPENT);
            } else if (maker.id.account == taker.id.account) {
                preventSelfTrade(taker, maker);
            } else {
                lastPrice = maker.price;
                long lots = fill(taker, maker, lastPrice, paysCash ? taker.price / lastPrice : taker.open).quantity;
                taker.price -= paysCash ? lots * lastPrice : 0;
            }
        }
        if (lastPrice != 0) {
            market.lastPrice = lastPrice;
            market.reference = lastPrice;
        }
        if (taker.open > 0 && paysCash && taker.price < lastPrice) {
            cancel(taker, CancelReason.CASH_SPENT);
        } else if (taker.open > 0 && (clipped || immediate)) {
            cancel(taker, clipped ? CancelReason.PRICE_BAND : CancelReason.UNFILLED);
        } else if (taker.open > 0 && !taker.accepts(taker.price, market.edge(taker.buy))) {
            cancel(taker, CancelReason.PRICE_BAND);
        } else if (taker.open > 0) {
            rest(taker);
        }
    }

    private void collect(Order order) {
        for (Order own : side(order.id.instrument, !order.buy).stream()
                .takeWhile(other -> order.accepts(other.price, order.price))
                .filter(other -> other.id.account == order.id.account)
                .toList()) {
            if (order.open > 0) {
                preventSelfTrade(order, own);
            }
        }
        if (order.open > 0) {
            rest(order);
        }
    }

    private void preventSelfTrade(Order newest, Order oldest) {
        SelfTrade rule = SelfTrade.of(newest.options);
        if (rule != SelfTrade.CANCEL_NEWEST) {
            cancel(oldest, CancelReason.SELF_TRADE);
        }
        if (rule != SelfTrade.CANCEL_OLDEST) {
            cancel(newest, CancelReason.SELF_TRADE);
        }
    }

    private static boolean canFill(Order taker, long limit, NavigableSet<Order> makers) {
        long wanted = taker.open;
        for (Order maker : makers) {
            if (!taker.accepts(maker.price, limit) || taker.id.account == maker.id.account) {
                return false;
            }
            wanted -= maker.open;
            if (wanted <= 0) {
                return true;
            }
        }
        return false;
    }

    private void uncross(int instrument) {
        Market market = market(instrument);
        long price = new ReferenceAuction(levels(instrument, true), levels(instrument, false))
                .price(market.reference, market.edge(false), market.edge(true));
        NavigableSet<Order> bids = side(instrument, true);
        NavigableSet<Order> asks = side(instrument, false);
        while (price != 0
                && !bids.isEmpty()
                && !asks.isEmpty()
                && bids.first().price >= price
                && asks.first().price <= price) {
            Order bid = bids.first();
            Result fill = fill(bid, asks.first(), price, bid.open);
            fill.auction = true;
            fill.makerRate = Math.max(0, fill.makerRate);
            fill.takerRate = Math.max(0, bid.makerRate);
            if (bid.open == 0) {
                remove(bid);
            }
        }
        cancelBeyondBand(instrument);
        if (price != 0) {
            market.lastPrice = price;
            market.reference = price;
            cancelBeyondBand(instrument);
        }
        triggerStops(instrument);
    }

    private void cancelBeyondBand(int instrument) {
        for (Order order : inOrder(side -> side.instrument == instrument && !side.waiting)) {
            if (!order.accepts(order.price, market(instrument).edge(order.buy))) {
                cancel(order, CancelReason.PRICE_BAND);
            }
        }
    }

    private void triggerStops(int instrument) {
        indirect = true;
        marked = false;
        late = false;
        for (Order stop = nextTriggered(instrument); stop != null; stop = nextTriggered(instrument)) {
            remove(stop);
            enteringStop = stop.id.request;
            enter(stop);
            enteringStop = 0;
        }
    }

    private @Nullable Order nextTriggered(int instrument) {
        List<Order> due = new ArrayList<>();
        for (boolean buy : List.of(true, false)) {
            NavigableSet<Order> stops = sides.get(new Side(instrument, true, !buy));
            if (stops != null) {
                stops.stream().takeWhile(this::isTriggered).forEach(due::add);
            }
        }
        due.forEach(stop -> stop.due = true);
        return due.isEmpty() ? null : due.get(0);
    }

    private boolean isTriggered(Order stop) {
        long last = market(stop.id.instrument).lastPrice;
        return stop.due || (last != 0 && stop.accepts(stop.stopPrice, last));
    }

    private boolean bars(int instrument) {
        return state(0) != TradingState.OPEN || state(instrument) != TradingState.OPEN;
    }

    private Result fill(Order taker, Order maker, long price, long mostLots) {
        Result fill = emit(Result.Kind.FILL, taker.id, Math.min(mostLots, Math.min(taker.open, maker.open)));
        fill.takerBuys = taker.buy;
        fill.makerAccount = maker.id.account;
        fill.makerRequest = maker.id.request;
        fill.price = price;
        fill.makerRate = maker.makerRate;
        fill.takerRate = taker.takerRate;
        taker.open -= fill.quantity;
        maker.open -= fill.quantity;
        taker.filled += fill.quantity;
        maker.filled += fill.quantity;
        if (maker.open == 0) {
            remove(maker);
        }
        return fill;
    }

    private void rest(Order order) {
        order.arrival = ++arrivals;
        open.put(order.id, order);
        sideOf(order).add(order);
        ownedBy(order.id.instrument, order.id.account, order.stopPrice != 0).add(order);
        if (order.expiryMs != 0) {
            expiring.add(order);
        }
    }

    private void cancel(Order order, CancelReason reason) {
        emit(Result.Kind.CANCELLED, order.id, order.open).reason = reason;
        remove(order);
        order.open = 0;
    }

    /** Does nothing to one that is not resting. */
    private void remove(Order order) {
        if (open.remove(order.id) != null) {
            sideOf(order).remove(order);
            ownedBy(order.id.instrument, order.id.account, order.stopPrice != 0).remove(order);
            expiring.remove(order);
        }
    }

    private NavigableSet<Order> sideOf(Order order) {
        boolean waiting = order.stopPrice != 0;
        return side(new Side(order.id.instrument, waiting, order.buy != waiting));
    }

    private NavigableSet<Order> side(int instrument, boolean buy) {
        return side(new Side(instrument, false, buy));
    }

    private NavigableSet<Order> side(Side wanted) {
        return sides.computeIfAbsent(wanted, side -> {
            Comparator<Order> byPrice = Comparator.comparingLong(order -> side.waiting ? order.stopPrice : order.price);
            return new TreeSet<>((side.buy ? byPrice.reversed() : byPrice).thenComparingLong(order -> order.arrival));
        });
    }

    private Set<Order> ownedBy(int instrument, int account, boolean waiting) {
        return owned.computeIfAbsent(new Owner(instrument, account, waiting), owner -> new LinkedHashSet<>());
    }

    private Market market(int instrument) {
        return markets.computeIfAbsent(instrument, unused -> new Market());
    }

    private Result emit(Result.Kind kind, OrderId id, long quantity) {
        Result result = new Result();
        result.kind = kind;
        result.to.indirect = indirect;
        result.stop = kind == Result.Kind.CANCELLED ? enteringStop : 0;
        result.sequence = sequence;
        result.instrument = id.instrument;
        result.account = id.account;
        result.request = id.request;
        result.quantity = quantity;
        results.add(result);
        return result;
    }
}
