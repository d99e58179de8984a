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
    private final Result[] next = new Result[Worklist.MESSAGES];
    private final ResultLookahead lookahead;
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
        lookahead = new ResultLookahead(state);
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
            int count = decodeSome();
            lookahead.run(next, count);
            resultId = apply(group, excerpt, resultId, count);
        }
        sent.advanceTo(group, lastSequence);
        chains.advance(group, excerpt);
        holdings.raiseVersion();
        return null;
    }

    /** What does not decode becomes a result for account 0, which no group has. */
    private int decodeSome() {
        int count = 0;
        for (; count < next.length && messages.nextMessage(message); count++) {
            try {
                next[count].read(message);
            } catch (MalformedException e) {
                next[count].account = 0;
                next[count].sequence = 0;
            }
        }
        return count;
    }

    /** Returns the ID of the last result. {@code named} counts orders as {@link ResultLookahead} does. */
    private long apply(int group, Excerpt excerpt, long previousId, int count) {
        long resultId = previousId;
        for (int at = 0, named = 0; at < count; at++, named++) {
            Result result = next[at];
            resultId = chains.idOf(group, excerpt, resultId, result.to);
            if (result.account == 0) {
                venue.count(Venue.STRAY_RESULTS);
                named += result.kind == Result.Kind.FILL ? 1 : 0;
            } else if (result.kind == Result.Kind.FILL) {
                if (settle(named, result, false)) {
                    emitTrade(group, resultId, result);
                }
                settle(++named, result, true);
            } else {
                release(named, result, group);
            }
        }
        return resultId;
    }

    private boolean settle(int named, Result fill, boolean maker) {
        int slot = lookahead.slot(named);
        if (slot == Pool.NONE) {
            return false;
        }
        int order = orders.find(slot, maker ? fill.makerRequest : fill.request, lookahead.likelyPage(named));
        long record = orders.view(order);
        boolean buys = fill.takerBuys != maker;
        long cost = RequestDesk.cost(fill.price, fill.quantity);
        long betterBy = buys ? OpenOrders.price(record) - fill.price : fill.price - OpenOrders.price(record);
        if (!covers(record, fill) || OpenOrders.buys(record) != buys || cost <= 0 || betterBy < 0) {
            venue.count(Venue.STRAY_RESULTS);
            return false;
        }
        long improvement = betterBy * fill.quantity;
        long frozen = OpenOrders.frozenPerLot(record) * fill.quantity;
        holdings.unfreeze(OpenOrders.holding(record), frozen, buys ? improvement : 0);
        holdings.credit(holdings.open(slot, buys ? fill.instrument : Holdings.CASH), buys ? fill.quantity : cost);
        orders.countFill(order, fill.quantity, improvement);
        long account = accounts.edit(slot);
        reporter.filled(account, record, fill, maker);
        orders.take(account, order, fill.quantity);
        return true;
    }

    private void release(int named, Result result, int group) {
        int slot = lookahead.slot(named);
        if (slot == Pool.NONE) {
            return;
        }
        long account = accounts.edit(slot);
        int order = orders.find(slot, result.request, lookahead.likelyPage(named));
        long record = orders.view(order);
        long lots = result.quantity;
        if (result.kind == Result.Kind.MISSED) {
            reporter.missed(account, result);
            // Only a replace has an order of its own, which never reached the book.
            lots = OpenOrders.open(record);
        } else if (covers(record, result)) {
            reporter.released(account, record, result, sent.advanceTo(group, result.sequence));
        } else {
            venue.count(Venue.STRAY_RESULTS);
            return;
        }
        if (lots > 0) {
            long amount = OpenOrders.frozenPerLot(record) * lots;
            holdings.unfreeze(OpenOrders.holding(record), amount, amount);
            orders.take(account, order, lots);
        }
    }

    private static boolean covers(long order, Result result) {
        return result.quantity > 0
                && result.quantity <= OpenOrders.open(order)
                && result.instrument == OpenOrders.instrument(order);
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
