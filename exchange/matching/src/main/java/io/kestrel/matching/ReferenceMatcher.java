package io.kestrel.matching;

import io.kestrel.protocol.Action;
import io.kestrel.protocol.Directive;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Result;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.protocol.TradingState;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;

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

    private record Side(int instrument, boolean buy) {}

    private record Owner(int instrument, int account) {}

    private record Setting(TradingState state, long sequence, int omsGroup, boolean eased) {}

    private static final class Order {
        final OrderId id;
        final boolean buy;
        final long price;
        final long sequence;
        long open;
        long filled;
        boolean isProtected;
        long makerRate;
        long takerRate;

        Order(OrderId id, boolean buy, long price, long open, long sequence) {
            this.id = id;
            this.buy = buy;
            this.price = price;
            this.open = open;
            this.sequence = sequence;
        }
    }

    private final Map<OrderId, Order> open = new HashMap<>();
    private final Map<Side, NavigableSet<Order>> sides = new HashMap<>();
    private final Map<Owner, Set<Order>> owned = new HashMap<>();
    private final Map<Integer, List<Setting>> settings = new HashMap<>();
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
        this.sequence = sequence;
        marked = isMarked;
        late = request.deadlineMs != 0 && request.deadlineMs < timeMs;
        results = new ArrayList<>();
        Order target = open.get(new OrderId(request.instrument, request.account, request.target));
        if (request.action == Action.NEW) {
            enter(request);
        } else if (request.action == Action.CANCEL_ALL) {
            List.copyOf(ownedBy(request.instrument, request.account)).forEach(this::cancel);
        } else if (target == null) {
            emit(Result.Kind.MISSED, new OrderId(request.instrument, request.account, request.number), 0);
        } else if (request.action == Action.AMEND && request.quantity > target.filled) {
            amend(target, request);
        } else if (request.action == Action.REDUCE && request.quantity < target.open) {
            target.open -= request.quantity;
            emit(Result.Kind.REDUCED, target.id, request.quantity);
        } else {
            cancel(target);
            if (request.action == Action.REPLACE) {
                enter(request);
            }
        }
        return results;
    }

    /** Applies an order-management group's directive, which has no results. */
    public void follow(long sequence, int omsGroup, Directive directive) {
        if (directive instanceof Directive.SetState wish) {
            boolean resumes = wish.state() == TradingState.OPEN;
            boolean eases = resumes || state(wish.instrument()).isStricterThan(wish.state());
            boolean undoesUnseen = settings.getOrDefault(wish.instrument(), List.of()).stream()
                    .anyMatch(old ->
                            old.omsGroup != omsGroup && old.sequence > wish.seenVersion() && (eases || old.eased));
            if (!undoesUnseen || (resumes && state(wish.instrument()) == TradingState.OPEN)) {
                set(wish.instrument(), new Setting(wish.state(), sequence, omsGroup, eases && !undoesUnseen));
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
        this.sequence = sequence;
        results = new ArrayList<>();
        sides.keySet().stream()
                .sorted(Comparator.comparingInt(Side::instrument).thenComparing(Side::buy))
                .flatMap(side -> side(side.instrument, side.buy).stream())
                .filter(order -> order.isProtected && isLost.test(order.id.account))
                .toList()
                .forEach(this::cancel);
        return results;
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
        if (request.price == order.price && lots <= order.open) {
            order.open = lots;
        } else {
            remove(order);
            Order moved = new Order(order.id, order.buy, request.price, lots, sequence);
            moved.filled = order.filled;
            moved.isProtected = order.isProtected;
            moved.makerRate = order.makerRate;
            moved.takerRate = order.takerRate;
            enter(moved, request.tif);
        }
    }

    private void enter(Request request) {
        OrderId id = new OrderId(request.instrument, request.account, request.number);
        Order order = new Order(id, request.buy, request.price, request.quantity, sequence);
        order.makerRate = request.makerRate;
        order.takerRate = request.takerRate;
        enter(order, request.tif);
    }

    private void enter(Order taker, TimeInForce tif) {
        if (late || state(0) != TradingState.OPEN || state(taker.id.instrument) != TradingState.OPEN) {
            emit(Result.Kind.CANCELLED, taker.id, taker.open);
            return;
        }
        taker.isProtected |= marked;
        NavigableSet<Order> makers = side(taker.id.instrument, !taker.buy);
        boolean mayTrade = tif == TimeInForce.FOK ? canFill(taker, makers) : tif != TimeInForce.POST;
        while (mayTrade && taker.open > 0 && !makers.isEmpty() && trades(taker, makers.first())) {
            fill(taker, makers.first());
        }
        if (taker.open == 0) {
            return;
        }
        boolean crossed = !makers.isEmpty() && crosses(taker, makers.first());
        if (crossed || tif == TimeInForce.IOC || tif == TimeInForce.FOK) {
            emit(Result.Kind.CANCELLED, taker.id, taker.open);
        } else {
            open.put(taker.id, taker);
            side(taker.id.instrument, taker.buy).add(taker);
            ownedBy(taker.id.instrument, taker.id.account).add(taker);
        }
    }

    private static boolean canFill(Order taker, NavigableSet<Order> makers) {
        long wanted = taker.open;
        for (Order maker : makers) {
            if (!trades(taker, maker)) {
                return false;
            }
            wanted -= maker.open;
            if (wanted <= 0) {
                return true;
            }
        }
        return false;
    }

    private static boolean crosses(Order taker, Order maker) {
        return taker.buy ? maker.price <= taker.price : maker.price >= taker.price;
    }

    private static boolean trades(Order taker, Order maker) {
        return crosses(taker, maker) && taker.id.account != maker.id.account;
    }

    private void fill(Order taker, Order maker) {
        Result fill = emit(Result.Kind.FILL, taker.id, Math.min(taker.open, maker.open));
        fill.takerBuys = taker.buy;
        fill.makerAccount = maker.id.account;
        fill.makerRequest = maker.id.request;
        fill.price = maker.price;
        fill.makerRate = maker.makerRate;
        fill.takerRate = taker.takerRate;
        taker.open -= fill.quantity;
        maker.open -= fill.quantity;
        taker.filled += fill.quantity;
        maker.filled += fill.quantity;
        if (maker.open == 0) {
            remove(maker);
        }
    }

    private void cancel(Order order) {
        emit(Result.Kind.CANCELLED, order.id, order.open);
        remove(order);
    }

    private void remove(Order order) {
        open.remove(order.id);
        side(order.id.instrument, order.buy).remove(order);
        ownedBy(order.id.instrument, order.id.account).remove(order);
    }

    private NavigableSet<Order> side(int instrument, boolean buy) {
        return sides.computeIfAbsent(new Side(instrument, buy), side -> {
            Comparator<Order> byPrice = Comparator.comparingLong(order -> order.price);
            return new TreeSet<>((buy ? byPrice.reversed() : byPrice).thenComparingLong(order -> order.sequence));
        });
    }

    private Set<Order> ownedBy(int instrument, int account) {
        return owned.computeIfAbsent(new Owner(instrument, account), owner -> new LinkedHashSet<>());
    }

    private Result emit(Result.Kind kind, OrderId id, long quantity) {
        Result result = new Result();
        result.kind = kind;
        result.sequence = sequence;
        result.instrument = id.instrument;
        result.account = id.account;
        result.request = id.request;
        result.quantity = quantity;
        results.add(result);
        return result;
    }
}
