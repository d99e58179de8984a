package io.kestrel.oms;

import io.kestrel.protocol.Excerpt;
import io.kestrel.protocol.FlatResult;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Trade;
import io.kestrel.protocol.TradeId;
import io.kestrel.state.Pool;
import io.kestrel.stream.Outbox;
import org.jspecify.annotations.Nullable;

/**
 * Applies a matching group's results to this group's accounts: moves funds, reports, and emits trades. Each side of a
 * fill is settled by the group that holds it, and the taker's group emits the trade.
 *
 * <p>A result that contradicts this group's orders is counted, which is an alarm, and moves nothing. Stopping instead would stop every
 * replica for good, and an operator can cause one by placing an account in two groups.
 */
final class Settlement {
    private final Accounts accounts;
    private final Venue venue;
    private final Holdings holdings;
    private final Collateral collateral;
    private final OpenOrders orders;
    private final Amends amends;
    private final SentRequests sent;
    private final UncountedReduces uncounted;
    private final Receipts receipts;
    private final Reporter reporter;
    private final Outbox trades;
    private final ChangeWriter changes;

    private final ResultReader results;
    private final Trade trade = new Trade();

    Settlement(
            int omsGroup, OmsState state, Receipts receipts, Reporter reporter, Outbox trades, ChangeWriter changes) {
        results = new ResultReader(omsGroup, state);
        accounts = state.accounts;
        venue = state.venue;
        holdings = state.holdings;
        collateral = new Collateral(state);
        orders = state.orders;
        amends = state.amends;
        sent = state.sent;
        uncounted = state.uncounted;
        this.receipts = receipts;
        this.reporter = reporter;
        this.trades = trades;
        this.changes = changes;
    }

    void foresee(Excerpt excerpt) {
        results.foresee(excerpt);
    }

    /** The ID through which a matching group's results have been settled. */
    long settledThrough(int group) {
        return results.lastId(group);
    }

    /** Results wait for the receipts before them, so that an answer always precedes its executions. */
    NodeMessage.@Nullable Refusal onResults(int group, Excerpt excerpt, long timeMs) {
        long lastSequence = results.open(group, excerpt);
        if (lastSequence == ResultReader.BROKEN) {
            return NodeMessage.Refusal.INCOMPLETE;
        }
        if (lastSequence > receipts.through(group)) {
            return NodeMessage.Refusal.NOT_WANTED;
        }
        while (results.hasMore()) {
            changes.beforeResults(group, timeMs);
            apply(group, results.nextRun());
        }
        sent.advanceTo(group, lastSequence);
        uncounted.onSettled(group, lastSequence);
        results.advance(group, excerpt);
        holdings.raiseVersion();
        return null;
    }

    /** {@code named} counts orders as {@link ResultRun} does. */
    private void apply(int group, ResultRun run) {
        for (int at = 0, named = 0; at < run.count; at++, named++) {
            FlatResult result = run.results[at];
            long resultId = results.nextId(run, at);
            if (result.account == 0) {
                venue.count(Venue.STRAY_RESULTS);
                named += result.kind == FlatResult.FILL ? 1 : 0;
            } else if (result.kind == FlatResult.FILL) {
                boolean holdsTaker = settle(run, named, result, false, group, resultId);
                if (holdsTaker) {
                    emitTrade(group, resultId, result);
                }
                if (settle(run, ++named, result, true, group, resultId) && !holdsTaker && venue.hasRules3()) {
                    changes.onMakerFill(group, resultId);
                }
            } else {
                onOtherResult(run, named, result, group);
            }
        }
    }

    private boolean settle(ResultRun run, int named, FlatResult fill, boolean maker, int group, long resultId) {
        int slot = run.slots[named];
        if (slot == Pool.NONE) {
            if (run.slots[maker ? named - 1 : named + 1] == Pool.NONE) {
                countIfPlaced(maker ? fill.makerAccount : fill.account);
            }
            return false;
        }
        int order = orders.find(slot, maker ? fill.makerRequest : fill.request, run.likelyPages[named]);
        long orderAddress = orders.view(order);
        boolean buys = (fill.takerBuys != 0) != maker;
        long betterBy =
                buys ? OpenOrders.price(orderAddress) - fill.price : fill.price - OpenOrders.price(orderAddress);
        int instrument = OpenOrders.instrument(orderAddress);
        long paid = collateral.amountPaid(instrument, buys, fill.price, fill.quantity);
        long received = collateral.amountReceived(instrument, buys, fill.price, fill.quantity);
        if (!covers(orderAddress, fill)
                || OpenOrders.buys(orderAddress) != buys
                || paid <= 0
                || received <= 0
                || betterBy < 0) {
            venue.count(Venue.STRAY_RESULTS);
            return false;
        }
        long freed = collateral.freedBy(orderAddress, fill.quantity, fill.quantity);
        holdings.pay(OpenOrders.holding(orderAddress), paid, freed);
        holdings.credit(holdings.open(slot, collateral.assetReceived(instrument, buys)), received);
        orders.countFill(order, fill.quantity, betterBy * fill.quantity);
        long accountAddress = accounts.edit(slot);
        reporter.filled(accountAddress, orderAddress, fill, maker, group, resultId);
        amends.onTaken(slot, orderAddress, fill.quantity);
        orders.take(accountAddress, order, fill.quantity);
        return true;
    }

    private void onOtherResult(ResultRun run, int named, FlatResult result, int group) {
        int slot = run.slots[named];
        if (slot == Pool.NONE) {
            countIfPlaced(result.account);
            return;
        }
        int order = orders.find(slot, result.request, run.likelyPages[named]);
        long orderAddress = orders.view(order);
        boolean closes = result.quantity == OpenOrders.open(orderAddress);
        if (result.kind == FlatResult.MISSED) {
            onMissed(slot, order, result);
        } else if (result.kind == FlatResult.AMENDED) {
            onAmended(slot, order, result);
        } else if (covers(orderAddress, result)
                && (closes == (result.kind == FlatResult.CANCELLED) || !venue.hasRules2())) {
            reporter.released(accounts.edit(slot), orderAddress, result, sent.advanceTo(group, result.sequence));
            release(slot, order, result.quantity);
            if (!closes) {
                amends.onReduced(order);
            }
        } else {
            venue.count(Venue.STRAY_RESULTS);
        }
    }

    private void onMissed(int slot, int order, FlatResult result) {
        // Request 0 is a cancel that this group made itself.
        if (result.request != 0) {
            reporter.missed(accounts.edit(slot), result);
        }
        // Only a replace has an order of its own, which never reached the book.
        if (order != Pool.NONE) {
            release(slot, order, OpenOrders.open(orders.view(order)));
        }
    }

    private void onAmended(int slot, int order, FlatResult result) {
        long orderAddress = orders.view(order);
        int amend = amends.oldest(orderAddress);
        if (amend == Pool.NONE
                || result.instrument != OpenOrders.instrument(orderAddress)
                || result.price != amends.price(amend)
                || result.open < 1
                || result.open > amends.total(amend) - orders.filled(orderAddress)) {
            venue.count(Venue.STRAY_RESULTS);
            return;
        }
        long cause = amends.request(amend);
        long held = collateral.heldBy(orderAddress);
        long shortfall = amends.total(amend) - orders.filled(orderAddress) - result.open;
        amends.remove(slot, orderAddress, amend);
        if (shortfall != 0 && venue.hasRules3()) {
            amends.onShortfall(order, shortfall);
        }
        orders.amend(order, result.price, result.open);
        long freed = held - collateral.heldBy(orderAddress);
        holdings.unfreeze(OpenOrders.holding(orderAddress), freed);
        reporter.amended(accounts.edit(slot), orderAddress, result, cause);
    }

    private void release(int slot, int order, long lots) {
        long orderAddress = orders.view(order);
        long freed = collateral.freedBy(orderAddress, lots, 0);
        holdings.unfreeze(OpenOrders.holding(orderAddress), freed);
        amends.onTaken(slot, orderAddress, lots);
        if (OpenOrders.has(orderAddress, OpenOrders.MAKES_HOLDING) && lots == OpenOrders.open(orderAddress)) {
            holdings.coming.removeOrder(
                    slot, collateral.assetReceived(OpenOrders.instrument(orderAddress), OpenOrders.buys(orderAddress)));
        }
        orders.take(accounts.edit(slot), order, lots);
    }

    /** A result is for an account that this group has never used. That is in order only if it is another group's. */
    private void countIfPlaced(int accountId) {
        if (venue.hasRules2() && accounts.isPlaced(accountId)) {
            venue.count(Venue.STRAY_RESULTS);
        }
    }

    private static boolean covers(long orderAddress, FlatResult result) {
        return result.quantity > 0
                && result.quantity <= OpenOrders.open(orderAddress)
                && result.instrument == OpenOrders.instrument(orderAddress);
    }

    private void emitTrade(int group, long resultId, FlatResult fill) {
        trade.matchingGroup = group;
        trade.resultId = resultId;
        trade.instrument = fill.instrument;
        trade.buyer = fill.takerBuys != 0 ? fill.account : fill.makerAccount;
        trade.seller = fill.takerBuys != 0 ? fill.makerAccount : fill.account;
        trade.price = fill.price;
        trade.quantity = fill.quantity;
        trade.timeMs = fill.timeMs;
        trade.generation = TradeId.generationOf(resultId, fill.sequence, fill.timeMs);
        trade.takerBuys = fill.takerBuys != 0;
        trade.buyerRequest = fill.takerBuys != 0 ? fill.request : fill.makerRequest;
        trade.sellerRequest = fill.takerBuys != 0 ? fill.makerRequest : fill.request;
        trade.write(trades.begin());
        trades.end();
    }
}
