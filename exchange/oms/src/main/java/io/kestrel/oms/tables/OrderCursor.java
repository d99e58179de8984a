package io.kestrel.oms.tables;

import io.kestrel.oms.runs.Incoming;
import io.kestrel.protocol.Feature;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.state.Pool;

/**
 * The order that a rule is deciding about. It knows where that and its funds are stored, and keeps the tables that follow
 * from orders in step. If there is no such order, all that is read of it is zero.
 */
public final class OrderCursor {
    @SuppressWarnings("EnumOrdinal") // As on the wire.
    private static final int POST = TimeInForce.POST.ordinal();

    /** Move it first: an order is looked for among this account's. */
    public final AccountCursor account;

    private final Accounts accounts;
    private final VenueTable venue;
    private final Holdings holdings;
    private final OpenOrders orders;
    private final Amends amends;
    private final ClientOrderIds ids;

    private int order;
    private long address;

    public OrderCursor(OmsState state) {
        account = new AccountCursor(state);
        accounts = state.accounts;
        venue = state.venue;
        holdings = state.holdings;
        orders = state.orders;
        amends = state.amends;
        ids = state.ids;
    }

    /** It lasts until an order is opened. */
    public void moveTo(int record) {
        order = record;
        address = orders.view(record);
    }

    public void moveToRequest(long request, int likelyPage) {
        moveTo(orders.find(account.slot(), request, likelyPage));
    }

    public void moveToTargetOf(Incoming request) {
        moveTo(orders.targetOf(request));
    }

    /** For tables. */
    public long address() {
        return address;
    }

    public boolean exists() {
        return order != Pool.NONE;
    }

    public int instrument() {
        return OpenOrders.instrument(address);
    }

    public boolean buys() {
        return OpenOrders.buys(address);
    }

    public long price() {
        return OpenOrders.price(address);
    }

    public boolean paysCash() {
        return OpenOrders.has(address, OpenOrders.PAYS_CASH);
    }

    /** What a market buy has left to spend, in ticks times lots. */
    public long cash() {
        return OpenOrders.cash(address);
    }

    public void spend(long cash) {
        orders.setCash(order, cash() - cash);
    }

    public boolean isPostOnly() {
        return OpenOrders.has(address, OpenOrders.POST_ONLY);
    }

    /** Whether it is a stop that has not been triggered. */
    public boolean waits() {
        return OpenOrders.waits(address);
    }

    public void onTriggered() {
        orders.setWaiting(order, false);
    }

    public int selfTrade() {
        return OpenOrders.selfTrade(address);
    }

    public long open() {
        return OpenOrders.open(address);
    }

    public long filled() {
        return orders.filled(address);
    }

    long improvement() {
        return orders.improvement(address);
    }

    /** Opens the order that a request enters, unless the amount is not available. The cursor must then be moved. */
    public boolean freezeAndOpen(Incoming request, int matchingGroup, long amount) {
        int slot = account.slot();
        int holding = holdings.find(slot, request.frozenAsset, request.likelyFunds);
        if (!holdings.freeze(holding, amount)) {
            return false;
        }
        if (venue.hasRules4()) {
            accounts.noteOrderIn(account.address(), matchingGroup);
        }
        int added = orders.add(slot, account.address(), request, holding);
        if (venue.hasRules4() && !holdings.exists(slot, request.receivedAsset, request.likelyProceeds)) {
            holdings.coming.addOrder(slot, request.receivedAsset);
            orders.setFlag(added, OpenOrders.MAKES_HOLDING);
        }
        if ((request.tif() == POST || request.hasTerms()) && venue.hasRules5()) {
            keepTerms(request, added);
        }
        return true;
    }

    private void keepTerms(Incoming request, int added) {
        boolean paysCash = request.isMarket() && request.isBuy();
        orders.setFlag(
                added,
                (request.tif() == POST ? OpenOrders.POST_ONLY : 0)
                        | (request.options & Request.SELF_TRADE) << OpenOrders.SELF_TRADE_SHIFT
                        | (paysCash ? OpenOrders.PAYS_CASH : 0));
        if (request.stopPrice != 0) {
            orders.setWaiting(added, true);
            if (venue.has(Feature.LISTING_STOPS)) {
                orders.setStopPrice(added, request.stopPrice);
            }
        }
        if (paysCash) {
            orders.setCash(added, request.cash);
        }
    }

    /** What its account has available of the asset that it pays in. */
    public long available() {
        return holdings.available(OpenOrders.holding(address));
    }

    public boolean freeze(long amount) {
        return holdings.freeze(OpenOrders.holding(address), amount);
    }

    public void unfreeze(long amount) {
        holdings.unfreeze(OpenOrders.holding(address), amount);
    }

    /** See {@link Holdings#pay}. */
    public void pay(long paid, long outOfFrozen) {
        holdings.pay(OpenOrders.holding(address), paid, outOfFrozen);
    }

    public void countFill(long lots, long improvement) {
        orders.countFill(order, lots, improvement);
    }

    /** Takes off lots that have traded. If none are left the order is gone, and the cursor must be moved. */
    public void take(long lots) {
        if (Accounts.hasAny(account.address(), Accounts.DESCRIBES_ORDERS) && lots == open()) {
            forgetIds();
        }
        amends.onTaken(account.slot(), address, lots);
        orders.take(account.address(), order, lots);
    }

    private void forgetIds() {
        ids.remove(account.slot(), orders.request(address));
        for (int amend = dearestAmend(); amend != Pool.NONE; amend = amends.cheaper(amend)) {
            ids.remove(account.slot(), amends.request(amend));
        }
    }

    /** The same for lots that have not, so that the holding for its proceeds may never be made. */
    public void takeUnfilled(long lots) {
        if (OpenOrders.has(address, OpenOrders.MAKES_HOLDING) && lots == open()) {
            holdings.coming.removeOrder(account.slot(), venue.assetReceived(instrument(), buys()));
        }
        take(lots);
    }

    // The rest is as in Amends.

    public long totalAfterAll() {
        return amends.totalAfterAll(address);
    }

    public long priceAfterAll() {
        return amends.priceAfterAll(address);
    }

    public void setTotalAfterAll(long total) {
        amends.setTotalAfterAll(order, total);
    }

    public int amendCount() {
        return amends.countFor(address);
    }

    public int dearestAmend() {
        return amends.dearest(address);
    }

    public int oldestAmend() {
        return amends.oldest(address);
    }

    public int addAmend(Incoming request) {
        return amends.add(order, request);
    }

    /** For one that has taken effect, or that was refused before it was given its client order ID. */
    public void removeAmend(int amend) {
        if (Accounts.hasAny(account.address(), Accounts.DESCRIBES_ORDERS)) {
            ids.onAmended(account.slot(), orders.request(address), amends.request(amend));
        }
        amends.remove(account.slot(), address, amend);
    }

    public void onReduced() {
        amends.onReduced(order);
    }

    public void onShortfall(long lots) {
        amends.onShortfall(order, lots);
    }

    public void setTerms(long price, long open) {
        orders.amend(order, price, open);
    }
}
