package io.kestrel.oms;

import io.kestrel.protocol.FeeRates;
import io.kestrel.protocol.FlatResult;
import io.kestrel.protocol.PaddedCopy;
import io.kestrel.protocol.Postings;
import io.kestrel.protocol.Trade;
import io.kestrel.protocol.TradeId;
import io.kestrel.state.Pool;
import io.kestrel.stream.Outbox;

/**
 * Applies a matching group's results to this group's accounts: moves funds, reports, and emits trades. Each side of a
 * fill is settled by the group that holds it, and the taker's group emits the trade.
 *
 * <p>A result that contradicts this group's orders is counted, which is an alarm, and moves nothing. Stopping instead would stop every
 * replica for good, and an operator can cause one by placing an account in two groups.
 */
final class Settlement implements Work {
    private final Accounts accounts;
    private final Venue venue;
    private final Holdings holdings;
    private final OpenOrders orders;
    private final Collateral collateral;
    private final Amends amends;
    private final SentRequests sent;
    private final Reporter reporter;
    private final Outbox trades;

    private final Effect countStray;
    private final Effect creditHouse;
    private final Effect onTakerFill;
    private final Effect onMakerFill;

    private final OrderCursor order;
    private final Postings postings = new Postings();
    private final Trade trade = new Trade();

    // For orders that have been dealt out.
    private final PaddedCopy excerpt = new PaddedCopy();
    private final ResultRun dealt;
    private final ResultLookahead lookahead;
    private int dealtGroup;

    Settlement(int omsGroup, OmsState state, Reporter reporter, Outbox trades, ChangeWriter changes) {
        order = new OrderCursor(state);
        accounts = state.accounts;
        venue = state.venue;
        holdings = state.holdings;
        orders = state.orders;
        collateral = new Collateral(state);
        amends = state.amends;
        sent = state.sent;
        this.reporter = reporter;
        this.trades = state.common(trades);
        countStray = state.common((unused, none, zero) -> venue.count(Venue.STRAY_RESULTS));
        creditHouse = state.common((asset, unused, units) -> state.house.credit(asset, units));
        onTakerFill = state.common((settled, unused, zero) -> changes.onTakerFill(settled != 0));
        onMakerFill = state.common((group, unused, resultId) -> changes.onMakerFill(group, resultId));
        dealt = new ResultRun(omsGroup);
        lookahead = new ResultLookahead(state);
    }

    @Override
    public void begin(Deal deal) {
        excerpt.show(deal.entry);
        dealtGroup = deal.matchingGroup;
    }

    @Override
    public void prepare(Items items, int first, int count) {
        dealt.decode(excerpt, items, first, count);
        dealt.lines.clear();
        lookahead.run(dealt);
    }

    /** A balance's first overflow needs no row. Only a refund and a rebate together can bring a second in one step. */
    @Override
    public boolean isLocal(int at) {
        int slot = dealt.slots[at];
        FlatResult result = dealt.result(at);
        if (holdings.overflowed() != 0 || !orders.hasSpareTotals(slot)) {
            return false;
        }
        if (result.kind != FlatResult.FILL || slot == Pool.NONE) {
            return true;
        }
        boolean buys = dealt.buys(at);
        return holdings.find(slot, venue.assetReceived(result.instrument, buys)) != Pool.NONE
                && (result.makerRate >= 0
                        || !holdings.isNearOverflow(holdings.find(slot, venue.assetPaid(result.instrument, buys))));
    }

    @Override
    public void apply(int at) {
        apply(dealt, at, dealtGroup);
    }

    /** Applies a result to one of the orders that a run names. */
    void apply(ResultRun run, int named, int group) {
        FlatResult result = run.result(named);
        boolean held = run.slots[named] != Pool.NONE;
        if (held) {
            order.account.moveTo(run.slots[named]);
            order.moveToRequest(run.request(named), run.likelyPages[named]);
        }
        if (result.account == 0) {
            if (!run.isMaker[named]) {
                stray();
            }
        } else if (result.kind == FlatResult.FILL) {
            onFill(result, run.isMaker[named], held, group, run.ids[run.resultOf[named]]);
        } else if (held) {
            onOtherResult(result, group, run.causes[run.resultOf[named]]);
        } else {
            countIfPlaced(result.account);
        }
    }

    private void onFill(FlatResult fill, boolean maker, boolean held, int group, long resultId) {
        if (!held && accounts.slot(maker ? fill.account : fill.makerAccount) == Pool.NONE) {
            countIfPlaced(maker ? fill.makerAccount : fill.account);
        }
        boolean settled = held && settle(fill, maker, group, resultId);
        if (!maker) {
            onTakerFill.apply(settled ? 1 : 0, 0, 0);
            if (settled) {
                emitTrade(group, resultId, fill);
            }
        } else if (settled && venue.hasRules3()) {
            onMakerFill.apply(group, 0, resultId);
        }
    }

    /** Returns whether this side of the fill has been settled. */
    private boolean settle(FlatResult fill, boolean maker, int group, long resultId) {
        boolean buys = (fill.takerBuys != 0) != maker;
        long betterBy = buys ? order.price() - fill.price : fill.price - order.price();
        if (!covers(fill)
                || order.buys() != buys
                || !postings.setToFill(venue, fill.instrument, buys, fill.price, fill.quantity)
                || (order.paysCash() ? fill.price * fill.quantity > order.cash() : betterBy < 0)
                || ((fill.makerRate | fill.takerRate) != 0 && !chargeFees(fill, maker))) {
            stray();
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
            creditHouse.apply(postings.houseAsset(), 0, postings.houseUnits());
        }
        order.countFill(fill.quantity, betterBy * fill.quantity);
        reporter.filled(order, fill, maker, postings, group, resultId);
        order.take(fill.quantity);
        return true;
    }

    /** Returns false for rates that no order can have. Earlier rules pass over them. */
    private boolean chargeFees(FlatResult fill, boolean maker) {
        if (!venue.hasRules5()) {
            return true;
        }
        postings.chargeRates(maker, fill.makerRate, fill.takerRate);
        return FeeRates.areValid(fill.makerRate, fill.takerRate);
    }

    /** Before the fifth rules, the cause has not been looked up. */
    private void onOtherResult(FlatResult result, int group, long cause) {
        boolean closes = result.quantity == order.open();
        if (result.kind == FlatResult.MISSED) {
            onMissed(result);
        } else if (result.kind == FlatResult.AMENDED) {
            onAmended(result);
        } else if (covers(result) && (closes == (result.kind == FlatResult.CANCELLED) || !venue.hasRules2())) {
            reporter.released(
                    order,
                    result,
                    venue.hasRules5() ? cause : result.indirect ? 0 : sent.advanceTo(group, result.sequence));
            release(result.quantity);
            if (!closes) {
                order.onReduced();
            }
        } else {
            stray();
        }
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

    private void onAmended(FlatResult result) {
        int amend = order.oldestAmend();
        long mayBeOpen = amends.total(amend) - order.filled();
        if (amend == Pool.NONE
                || result.instrument != order.instrument()
                || result.price != amends.price(amend)
                || result.open < 1
                || result.open > mayBeOpen) {
            stray();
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
    }

    private void release(long lots) {
        order.unfreeze(collateral.freedBy(order, lots, 0));
        order.takeUnfilled(lots);
    }

    /** A result is for an account that this group has never used. That is in order only if it is another group's. */
    private void countIfPlaced(int accountId) {
        if (venue.hasRules2() && accounts.isPlaced(accountId)) {
            stray();
        }
    }

    private void stray() {
        countStray.apply(0, 0, 0);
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
        trade.write(trades.begin());
        trades.end();
    }
}
