package io.kestrel.matching;

import io.kestrel.protocol.Action;
import io.kestrel.protocol.BookChange;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Result;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.state.Memory;
import io.kestrel.stream.Outbox;

/** The matching rules: what each request does to the books, and which results it gives. */
final class Matcher {
    private final Queues queues;
    private final Orders orders;
    private final OrderIndex index;
    private final Owners owners;
    private final ClosedOrders closed;
    private final FillOrKill fillOrKill;
    private final ReadAhead readAhead;
    private final Ticker ticker;
    private final Addresser addresser;
    private final Outbox results;
    private final Result result = new Result();
    private boolean watched;

    Matcher(
            Memory memory,
            Queues queues,
            OrderIndex index,
            Owners owners,
            Ticker ticker,
            Addresser addresser,
            Outbox results) {
        this.addresser = addresser;
        this.queues = queues;
        this.index = index;
        this.ticker = ticker;
        this.results = results;
        orders = queues.orders;
        this.owners = owners;
        closed = new ClosedOrders(orders, index, owners);
        readAhead = new ReadAhead(queues);
        fillOrKill = new FillOrKill(memory, queues, owners);
    }

    /** Applies a batch and empties it. */
    void apply(Batch batch) {
        queues.beginBatch((int) batch.item(0).sequence);
        batch.lookAhead();
        for (int at = 0; at < batch.size(); at++) {
            apply(batch.item(at));
        }
        closed.release();
        index.grow();
        batch.clear();
    }

    private void apply(Batch.Item item) {
        Request request = item.request;
        result.sequence = item.sequence;
        result.instrument = request.instrument;
        result.account = request.account;
        watched = ticker.begin(item.book, request.instrument);
        if (!isPositive(request)) {
            emit(Result.Kind.MISSED, request.number, 0);
            return;
        }
        if (request.action == Action.CANCEL_ALL) {
            cancelAll(item);
        } else if ((request.action == Action.NEW || amendTarget(item)) && request.entersOrder()) {
            enter(item);
        }
    }

    /** Order management refuses the others. Should one come anyway, it must not damage a book. */
    private static boolean isPositive(Request request) {
        return request.entersOrder()
                ? request.price > 0 && request.quantity > 0
                : request.action != Action.REDUCE || request.quantity > 0;
    }

    /** Cancels or reduces the target, and returns whether it was open. */
    private boolean amendTarget(Batch.Item item) {
        Request request = item.request;
        int order = item.target;
        if (!orders.isOpenAs(order, request.account, request.target)) {
            order = index.find(item.targetBucket, request.account, request.target);
        }
        if (order == Orders.NONE || orders.book(order) != item.book) {
            emit(Result.Kind.MISSED, request.number, 0);
            return false;
        }
        if (request.action == Action.REDUCE && request.quantity < orders.quantity(order)) {
            show(BookChange.Kind.REMOVED, order, request.quantity);
            queues.reduce(order, request.quantity);
            emit(Result.Kind.REDUCED, request.target, request.quantity);
        } else {
            cancel(order, item.targetBucket);
        }
        return true;
    }

    private void cancelAll(Batch.Item item) {
        // Afterwards the ring ahead of the walk holds only open orders, which nothing can release under it.
        closed.release();
        int next = owners.oldest(item.request.account, item.book);
        int newest = orders.older(next);
        for (int order = Orders.NONE, walked = 0; order != newest; walked++) {
            order = next;
            next = orders.newer(order);
            if (walked % ReadAhead.STRIDE == 0) {
                readAhead.ring(order, newest);
            }
            if (orders.account(order) == item.request.account && orders.book(order) == item.book) {
                cancel(order, index.bucket(orders.shortName(order)));
            }
        }
    }

    private void cancel(int order, int bucket) {
        emit(Result.Kind.CANCELLED, orders.request(order), orders.quantity(order));
        show(BookChange.Kind.REMOVED, order, orders.quantity(order));
        queues.remove(order);
        closed.add(order, bucket);
    }

    private void enter(Batch.Item item) {
        Request request = item.request;
        int side = Books.side(item.book, request.buy);
        int makers = Books.opposite(side);
        long limit = Books.key(makers, request.price);
        long open = request.quantity;
        boolean rests = request.tif == TimeInForce.GTC || request.tif == TimeInForce.POST;
        if (queues.books.bestBound(makers) <= limit) {
            boolean mayTrade = request.tif == TimeInForce.FOK
                    ? fillOrKill.canFill(makers, limit, request)
                    : request.tif != TimeInForce.POST;
            for (int maker, fills = 0; open > 0 && (maker = bestWithin(makers, limit)) != Orders.NONE; fills++) {
                if (!mayTrade || orders.account(maker) == request.account) {
                    rests = false;
                    break;
                }
                if (fills % ReadAhead.STRIDE == Leaves.SLOTS) {
                    readAhead.front(makers);
                }
                open -= fill(request, maker, open);
            }
        }
        if (open > 0 && rests) {
            int order = orders.create(request.account, request.number, side, open);
            queues.add(side, Books.key(side, request.price), order, item.leaf());
            index.add(item.bucket, order);
            owners.add(item.pile, order);
            show(BookChange.Kind.ADDED, order, open);
            addresser.onResting(request.account);
        } else if (open > 0) {
            emit(Result.Kind.CANCELLED, request.number, open);
        }
    }

    /** The side's first order if its key is within the limit, or none. Leaves its price in the result. */
    private int bestWithin(int side, long limit) {
        int leaf = queues.firstLeaf(side);
        long best = leaf == Queues.NO_LEAF ? Books.NO_KEY : queues.leaves.key(leaf, 0);
        queues.books.setBestBound(side, best);
        result.price = Books.price(side, best);
        return best <= limit ? queues.leaves.order(leaf, 0) : Orders.NONE;
    }

    private long fill(Request taker, int maker, long wanted) {
        long offered = orders.quantity(maker);
        long lots = Math.min(wanted, offered);
        result.takerBuys = taker.buy;
        result.makerAccount = orders.account(maker);
        result.makerRequest = orders.request(maker);
        emit(Result.Kind.FILL, taker.number, lots);
        show(BookChange.Kind.TRADED, maker, lots);
        if (lots == offered) {
            queues.takeOut(maker);
            closed.add(maker, index.bucket(orders.shortName(maker)));
        } else {
            queues.reduce(maker, lots);
        }
        return lots;
    }

    private void show(BookChange.Kind kind, int order, long lots) {
        if (watched) {
            ticker.write(kind, order, lots);
        }
    }

    private void emit(Result.Kind kind, long request, long quantity) {
        result.kind = kind;
        result.request = request;
        result.quantity = quantity;
        addresser.address(result);
        result.write(results.begin());
        results.end();
    }
}
