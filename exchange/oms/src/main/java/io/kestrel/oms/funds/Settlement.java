package io.kestrel.oms.funds;

import io.kestrel.oms.output.ChangeWriter;
import io.kestrel.oms.output.RecordWriter;
import io.kestrel.oms.output.Reporter;
import io.kestrel.oms.prefetch.ResultReader;
import io.kestrel.oms.prefetch.ResultRun;
import io.kestrel.oms.tables.Accounts;
import io.kestrel.oms.tables.Amends;
import io.kestrel.oms.tables.Holdings;
import io.kestrel.oms.tables.House;
import io.kestrel.oms.tables.OmsState;
import io.kestrel.oms.tables.OrderCursor;
import io.kestrel.oms.tables.SentRequests;
import io.kestrel.oms.tables.SharedOrders;
import io.kestrel.oms.tables.UncountedReduces;
import io.kestrel.oms.tables.VenueTable;
import io.kestrel.protocol.Excerpt;
import io.kestrel.protocol.FeeRates;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Postings;
import io.kestrel.protocol.Trade;
import io.kestrel.protocol.TradeId;
import io.kestrel.protocol.machine.FlatResult;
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
public final class Settlement {
    // Which of a result's orders is meant. Only a fill has a maker, and its own order is the taker.
    private static final boolean OWN = false;
    private static final boolean MAKER = true;

    private final Accounts accounts;
    private final VenueTable venue;
    private final Holdings holdings;
    private final House house;
    private final Collateral collateral;
    private final Amends amends;
    private final SentRequests sent;
    private final UncountedReduces uncounted;
    private final Receipts receipts;
    private final Reporter reporter;
    private final Outbox trades;
    private final ChangeWriter changes;

    private final RecordWriter record;
    private final SharedOrders sharedOrders;
    private final ResultReader results;
    private final OrderCursor order;
    private final Postings postings = new Postings();
    private final Trade trade = new Trade();
    private long entryTimeMs;

    public Settlement(
            int omsGroup,
            OmsState state,
            Receipts receipts,
            Reporter reporter,
            Outbox trades,
            ChangeWriter changes,
            RecordWriter record) {
        this.record = record;
        results = new ResultReader(omsGroup, state);
        order = new OrderCursor(state);
        accounts = state.accounts;
        venue = state.venue;
        holdings = state.holdings;
        house = state.house;
        collateral = new Collateral(state);
        amends = state.amends;
        sent = state.sent;
        uncounted = state.uncounted;
        sharedOrders = state.requestIds.orders;
        this.receipts = receipts;
        this.reporter = reporter;
        this.trades = trades;
        this.changes = changes;
    }

    /** The ID through which a matching group's results have been settled. */
    public long settledThrough(int group) {
        return results.lastId(group);
    }

    /** Results wait for the receipts before them, so that an answer always precedes its executions. */
    public NodeMessage.@Nullable Refusal onResults(int group, Excerpt excerpt, long timeMs) {
        long lastSequence = results.open(group, excerpt);
        if (lastSequence == ResultReader.BROKEN) {
            return NodeMessage.Refusal.INCOMPLETE;
        }
        if (lastSequence > receipts.through(group)) {
            return NodeMessage.Refusal.NOT_WANTED;
        }
        entryTimeMs = timeMs;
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

    private void apply(int group, ResultRun run) {
        for (int at = 0; at < run.count; at++) {
            FlatResult result = results.next(run, at);
            if (result.account == 0) {
                venue.count(VenueTable.STRAY_RESULTS);
            } else if (result.kind == FlatResult.FILL) {
                onFill(result, group, results.currentId());
            } else {
                onOtherResult(result, group);
            }
        }
    }

    private void onFill(FlatResult fill, int group, long resultId) {
        boolean holdsTaker = settle(fill, OWN, group, resultId);
        if (holdsTaker) {
            emitTrade(group, resultId, fill);
        }
        if (settle(fill, MAKER, group, resultId) && !holdsTaker && venue.hasRules3()) {
            changes.onMakerFill(group, resultId);
        }
    }

    /** Returns whether this side of the fill has been settled here. */
    private boolean settle(FlatResult fill, boolean maker, int group, long resultId) {
        if (!results.hasAccount(maker)) {
            if (!results.hasAccount(!maker)) {
                countIfPlaced(maker ? fill.makerAccount : fill.account);
            }
            return false;
        }
        results.find(fill, maker, order);
        boolean buys = (fill.takerBuys != 0) != maker;
        long betterBy = buys ? order.price() - fill.price : fill.price - order.price();
        if (!covers(fill)
                || order.buys() != buys
                || !postings.setToFill(venue, fill.instrument, buys, fill.price, fill.quantity)
                || (order.paysCash() ? fill.price * fill.quantity > order.cash() : betterBy < 0)
                || ((fill.makerRate | fill.takerRate) != 0 && !chargeFees(fill, maker))) {
            venue.count(VenueTable.STRAY_RESULTS);
            return false;
        }
        long freed = 0;
        if (order.paysCash()) {
            order.spend(fill.price * fill.quantity);
            freed = -postings.units(Postings.PAYMENT);
        }
        freed += collateral.freedBy(order, fill.quantity, fill.quantity);
        order.pay(-postings.units(Postings.PAYMENT), freed);
        for (int posting = Postings.PAYMENT + 1; posting < postings.count(); posting++) {
            order.account.post(postings.asset(posting), postings.units(posting));
        }
        if (postings.houseUnits() != 0) {
            house.credit(postings.houseAsset(), postings.houseUnits());
        }
        order.countFill(fill.quantity, betterBy * fill.quantity);
        reporter.filled(order, fill, maker, postings, group, resultId);
        keep(fill, maker, fill.quantity, group, resultId);
        order.take(fill.quantity);
        return true;
    }

    /** Records a result before its lots are taken off, and counts it towards the totals of a shared account's order. */
    private void keep(FlatResult result, boolean maker, long lots, int group, long resultId) {
        int shared = sharedOrders.find(order, maker ? result.makerRequest : result.request);
        if (shared != Pool.NONE && result.kind == FlatResult.FILL) {
            sharedOrders.charge(shared, -postings.units(Postings.FEE));
        }
        if (shared != Pool.NONE && lots == order.open()) {
            sharedOrders.close(shared, order, result, entryTimeMs);
            record.lastResult(shared, order, result, maker, group, resultId);
        } else {
            record.result(order, result, maker, lots, group, resultId);
        }
    }

    /** Returns false for rates that no order can have. Earlier rules pass over them. */
    private boolean chargeFees(FlatResult fill, boolean maker) {
        if (!venue.hasRules5()) {
            return true;
        }
        postings.chargeRates(maker, fill.makerRate, fill.takerRate);
        return FeeRates.areValid(fill.makerRate, fill.takerRate);
    }

    private void onOtherResult(FlatResult result, int group) {
        if (!results.hasAccount(OWN)) {
            countIfPlaced(result.account);
            return;
        }
        results.find(result, OWN, order);
        boolean closes = result.quantity == order.open();
        if (result.kind == FlatResult.MISSED) {
            keep(result, OWN, order.open(), group, results.currentId());
            onMissed(result);
        } else if (result.kind == FlatResult.AMENDED) {
            onAmended(result, group);
        } else if (covers(result) && (closes == (result.kind == FlatResult.CANCELLED) || !venue.hasRules2())) {
            reporter.released(order, result, causeOf(result, group));
            keep(result, OWN, result.quantity, group, results.currentId());
            release(result.quantity);
            if (!closes) {
                order.onReduced();
            }
        } else {
            venue.count(VenueTable.STRAY_RESULTS);
        }
    }

    private long causeOf(FlatResult result, int group) {
        if (result.indirect) {
            return venue.hasRules6() ? result.stop : 0;
        }
        return venue.hasRules5() ? sent.numberOf(group, result.sequence) : sent.advanceTo(group, result.sequence);
    }

    private void onMissed(FlatResult result) {
        // Request 0 is a cancel that this group made itself.
        if (result.request != 0) {
            reporter.missed(order.account, result);
        }
        // Only a replace has an order of its own, which never reached the book.
        if (order.exists()) {
            release(order.open());
        }
    }

    private void onAmended(FlatResult result, int group) {
        int amend = order.oldestAmend();
        long mayBeOpen = amends.total(amend) - order.filled();
        if (amend == Pool.NONE
                || result.instrument != order.instrument()
                || result.price != amends.price(amend)
                || result.open < 1
                || result.open > mayBeOpen) {
            venue.count(VenueTable.STRAY_RESULTS);
            return;
        }
        long cause = amends.request(amend);
        long heldBefore = collateral.heldBy(order);
        order.removeAmend(amend);
        if (result.open < mayBeOpen && venue.hasRules3()) {
            order.onShortfall(mayBeOpen - result.open);
        }
        order.setTerms(result.price, result.open);
        order.unfreeze(heldBefore - collateral.heldBy(order));
        reporter.amended(order, result, cause);
        record.result(order, result, OWN, 0, group, results.currentId());
    }

    private void release(long lots) {
        order.unfreeze(collateral.freedBy(order, lots, 0));
        order.takeUnfilled(lots);
    }

    /** A result is for an account that this group has never used. That is in order only if it is another group's. */
    private void countIfPlaced(int accountId) {
        if (venue.hasRules2() && accounts.isPlaced(accountId)) {
            venue.count(VenueTable.STRAY_RESULTS);
        }
    }

    private boolean covers(FlatResult result) {
        return result.quantity > 0 && result.quantity <= order.open() && result.instrument == order.instrument();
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
        trade.makerFee = postings.makerFee();
        trade.takerFee = postings.takerFee();
        trade.auction = fill.auction && venue.hasRules6();
        trade.write(trades.begin());
        trades.end();
    }
}
