package io.kestrel.oms;

import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.Excerpt;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Result;
import io.kestrel.protocol.Trade;
import io.kestrel.state.Pool;
import io.kestrel.stream.Outbox;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Applies a matching group's results to this group's accounts: moves funds, reports, and emits trades. Each side of a
 * fill is settled by the group that holds it, and the taker's group emits the trade.
 *
 * <p>A result that contradicts this group's orders is counted and moves nothing. Stopping instead would stop every
 * replica for good, and an operator can cause one by placing an account in two groups.
 */
final class Settlement {
    private final Accounts accounts;
    private final Venue venue;
    private final Holdings holdings;
    private final OpenOrders orders;
    private final SentRequests sent;
    private final MatchingLink matching;
    private final Reporter reporter;
    private final Outbox trades;
    private final ResultChains chains;
    private final Reader messages = new Reader();
    private final Reader message = new Reader();
    private final Result[] next = new Result[Lookahead.MESSAGES];
    private final Lookahead lookahead;
    private final Trade trade = new Trade();

    Settlement(int omsGroup, OmsState state, MatchingLink matching, Reporter reporter, Outbox trades) {
        chains = new ResultChains(omsGroup, state.memory);
        accounts = state.accounts;
        venue = state.venue;
        holdings = state.holdings;
        orders = state.orders;
        sent = state.sent;
        this.matching = matching;
        this.reporter = reporter;
        this.trades = trades;
        lookahead = new Lookahead(state);
        Arrays.setAll(next, unused -> new Result());
    }

    /** Results wait for the receipts before them, so that an answer always precedes its executions. */
    NodeMessage.@Nullable Refusal onResults(int group, Excerpt excerpt) {
        long lastSequence = chains.inspect(group, excerpt);
        if (lastSequence == ResultChains.BROKEN) {
            return NodeMessage.Refusal.INCOMPLETE;
        }
        if (lastSequence > matching.receiptedThrough(group)) {
            return NodeMessage.Refusal.NOT_WANTED;
        }
        long resultId = 0;
        messages.wrap(excerpt.messages());
        while (messages.remaining() > 0) {
            int count = 0;
            while (count < next.length && messages.nextMessage(message)) {
                decode(next[count++]);
            }
            lookahead.beforeResults(next, count);
            for (int at = 0; at < count; at++) {
                resultId = chains.idOf(group, excerpt, resultId, next[at].to);
                apply(group, resultId, next[at]);
            }
        }
        sent.advanceTo(group, lastSequence);
        chains.advance(group, excerpt);
        holdings.raiseVersion();
        return null;
    }

    /** What does not decode becomes a result for account 0, which no group has. */
    private Result decode(Result into) {
        try {
            return into.read(message);
        } catch (MalformedException e) {
            into.account = 0;
            into.sequence = 0;
            return into;
        }
    }

    private void apply(int group, long resultId, Result result) {
        int slot = accounts.slot(result.account);
        if (result.account == 0) {
            venue.count(Venue.STRAY_RESULTS);
        } else if (result.kind == Result.Kind.FILL) {
            if (slot != Pool.NONE && settle(slot, result, false)) {
                emitTrade(group, resultId, result);
            }
            int makerSlot = accounts.slot(result.makerAccount);
            if (makerSlot != Pool.NONE) {
                settle(makerSlot, result, true);
            }
        } else if (slot != Pool.NONE) {
            release(slot, result, sent.advanceTo(group, result.sequence));
        }
    }

    private boolean settle(int slot, Result fill, boolean maker) {
        int order = orders.find(slot, maker ? fill.makerRequest : fill.request);
        boolean buys = fill.takerBuys != maker;
        long cost = RequestDesk.cost(fill.price, fill.quantity);
        long betterBy = buys ? orders.price(order) - fill.price : fill.price - orders.price(order);
        if (!covers(order, fill) || orders.buys(order) != buys || cost <= 0 || betterBy < 0) {
            venue.count(Venue.STRAY_RESULTS);
            return false;
        }
        long improvement = betterBy * fill.quantity;
        holdings.unfreeze(orders.holding(order), orders.frozenFor(order, fill.quantity), buys ? improvement : 0);
        holdings.credit(holdings.open(slot, buys ? fill.instrument : Holdings.CASH), buys ? fill.quantity : cost);
        orders.countFill(order, fill.quantity, improvement);
        reporter.filled(maker ? fill.makerAccount : fill.account, order, fill, maker);
        orders.take(order, fill.quantity);
        return true;
    }

    private void release(int slot, Result result, long cause) {
        int order = orders.find(slot, result.request);
        if (result.kind == Result.Kind.MISSED) {
            reporter.missed(slot, result);
            // Only a replace has an order of its own, which never reached the book.
            if (order != Pool.NONE) {
                giveBack(order, orders.open(order));
            }
        } else if (covers(order, result)) {
            reporter.released(order, result, cause);
            giveBack(order, result.quantity);
        } else {
            venue.count(Venue.STRAY_RESULTS);
        }
    }

    private void giveBack(int order, long lots) {
        long amount = orders.frozenFor(order, lots);
        holdings.unfreeze(orders.holding(order), amount, amount);
        orders.take(order, lots);
    }

    private boolean covers(int order, Result result) {
        return result.quantity > 0
                && result.quantity <= orders.open(order)
                && result.instrument == orders.instrument(order);
    }

    private void emitTrade(int group, long resultId, Result fill) {
        trade.matchingGroup = group;
        trade.resultId = resultId;
        trade.instrument = fill.instrument;
        trade.buyer = fill.takerBuys ? fill.account : fill.makerAccount;
        trade.seller = fill.takerBuys ? fill.makerAccount : fill.account;
        trade.price = fill.price;
        trade.quantity = fill.quantity;
        trade.write(trades.begin());
        trades.end();
    }
}
