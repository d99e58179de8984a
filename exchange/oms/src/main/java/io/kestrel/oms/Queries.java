package io.kestrel.oms;

import io.kestrel.oms.admin.Treasury;
import io.kestrel.oms.funds.Receipts;
import io.kestrel.oms.memory.RecordList;
import io.kestrel.oms.memory.UsedIds;
import io.kestrel.oms.output.Closings;
import io.kestrel.oms.output.RecordParts;
import io.kestrel.oms.output.Reporter;
import io.kestrel.oms.output.TradingStates;
import io.kestrel.oms.sessions.BrokerLogins;
import io.kestrel.oms.sessions.Logins;
import io.kestrel.oms.tables.Accounts;
import io.kestrel.oms.tables.Holdings;
import io.kestrel.oms.tables.Occupancy;
import io.kestrel.oms.tables.OmsState;
import io.kestrel.oms.tables.OpenOrders;
import io.kestrel.oms.tables.ResendWindows;
import io.kestrel.oms.tables.SentRequests;
import io.kestrel.oms.tables.VenueTable;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Asset;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.NoOtherCase;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.OmsReply.Balance;
import io.kestrel.protocol.OmsReply.Listing;
import io.kestrel.protocol.OmsReply.Order;
import io.kestrel.protocol.OmsReply.Stage;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Pressure;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.TradingState;
import io.kestrel.protocol.shared.TradeKey;
import io.kestrel.state.Pool;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Answers queries. They run on the thread that takes orders, so each page is a bounded piece of work. */
final class Queries {
    static final int PAGE_ITEMS = 1_000;
    private static final int TEXT_PAGE_ITEMS = 200;
    /** How many accounts and holdings a page of balances looks at, listed or not. */
    private static final int PAGE_LOOKS = 4_096;

    /** An account with more holdings is searched by asset, since sorting them all would cost each page too much. */
    private static final int MOST_SORTED = 2_048;

    /** How many waiting requests the query for one request reads. */
    private static final int MOST_SEARCHED = 1 << 20;

    private final int group;
    private final OmsState state;
    private final Report named = new Report();
    private final Receipts receipts;
    private final Reporter reporter;
    private final Treasury treasury;
    private final TotalsScan totals;
    private final SharedQueries shared;
    private final TradingStates states;
    private final RecordParts record;
    private final Logins sessions;
    private final BrokerLogins brokers;
    private final Closings closings;
    private final ToLongFunction<String> receivedIds;

    Queries(
            int group,
            OmsState state,
            Closings closings,
            Receipts receipts,
            Reporter reporter,
            Treasury treasury,
            TradingStates states,
            RecordParts record,
            Logins sessions,
            ToLongFunction<String> receivedIds) {
        this.receivedIds = receivedIds;
        this.sessions = sessions;
        brokers = sessions.brokers;
        this.states = states;
        this.record = record;
        this.group = group;
        this.state = state;
        this.closings = closings;
        this.receipts = receipts;
        this.reporter = reporter;
        this.treasury = treasury;
        totals = new TotalsScan(state, treasury);
        shared = new SharedQueries(state, this::describe);
    }

    OmsReply answer(OmsCall.Query query) {
        if (query instanceof OmsCall.GetInstruments get) {
            return instruments(get.afterId());
        } else if (query instanceof OmsCall.GetAssets get) {
            List<Asset> page = state.assets.from(get.fromId(), PAGE_ITEMS);
            return new OmsReply.Assets(page, page.size() == PAGE_ITEMS);
        } else if (query instanceof OmsCall.GetBalances get) {
            boolean stranger = get.account() == get.lastAccount()
                    && get.afterAsset() < 0
                    && get.account() != AccountRange.houseOf(group)
                    && !state.accounts.isPlaced(get.account());
            return stranger ? unknown(get.account()) : balances(get);
        } else if (query instanceof OmsCall.GetFees get) {
            return get.account() == 0 || state.accounts.isPlaced(get.account())
                    ? state.fees.describe(state.accounts.slot(get.account()))
                    : unknown(get.account());
        } else if (query instanceof OmsCall.GetBust get) {
            return new OmsReply.BustStatus(state.busts.status(get.id()));
        } else if (query instanceof OmsCall.GetSettings get) {
            return state.settings.page(get.fromInstrument(), PAGE_ITEMS);
        } else if (query instanceof OmsCall.GetWatch get) {
            return watch(get);
        } else if (query instanceof OmsCall.AskAs ask) {
            return state.revocations.contains(ask.key())
                            || state.revocations.isRetired(ask.key().scope(), ask.secret())
                    ? new OmsReply.Failed("the key has been revoked")
                    : ask.asked().map(this::answer).orElseGet(() -> new OmsReply.Failed("no query follows the key"));
        } else if (query instanceof OmsCall.GetSharing get) {
            return sharing(get.key());
        } else if (query instanceof OmsCall.GetSharedAnswers get) {
            return shared.answers(get);
        } else if (query instanceof OmsCall.GetSharedOrder get) {
            return shared.order(get);
        } else if (query instanceof OmsCall.GetClaim get) {
            return new OmsReply.Claim(
                    brokers.isClaimComplete(BrokerLogins.keyOf(get.keyFirst(), get.keyLast(), get.keySerial())));
        } else if (query instanceof OmsCall.GetNumbers get) {
            return numbers(get);
        } else if (query instanceof OmsCall.GetOpenOrders get) {
            return state.accounts.isPlaced(get.account()) ? openOrders(get) : unknown(get.account());
        } else if (query instanceof OmsCall.GetOrder get) {
            return state.accounts.isPlaced(get.account()) ? orderState(get) : unknown(get.account());
        } else if (query instanceof OmsCall.GetWaiting get) {
            return state.accounts.isPlaced(get.account()) ? waiting(get) : unknown(get.account());
        } else if (query instanceof OmsCall.GetTotals get) {
            return totals.page(get);
        } else if (query instanceof OmsCall.GetNotes get) {
            return state.accounts.isPlaced(get.account())
                    ? new OmsReply.Notes(
                            state.fixSessions.page(get.account(), get.afterKey()),
                            state.fixSessions.writersLastRequest(get.account()))
                    : unknown(get.account());
        } else if (query instanceof OmsCall.GetConsumers get) {
            return new OmsReply.Consumers(
                    state.busConsumers.of(get.busGroup()),
                    state.venue.hasRules5(),
                    state.venue.hasRules6(),
                    state.accounts.reportsStart());
        } else if (query instanceof OmsCall.GetCapacities) {
            return new Occupancy(state).describe(treasury.recordBytes());
        } else if (query instanceof OmsCall.GetAccounts get) {
            return accounts(get.afterAccount());
        } else if (query instanceof OmsCall.GetRevocations get) {
            RecordList<Identity> keys = state.revocations.keys();
            return new OmsReply.Revocations(
                    keys.slice(get.skip(), TEXT_PAGE_ITEMS),
                    Math.max(get.skip(), 0) < keys.size() - TEXT_PAGE_ITEMS,
                    state.accounts.reportsStart());
        } else if (query instanceof OmsCall.GetAuditTrail get) {
            return new OmsReply.AuditTrail(
                    state.auditTrail.slice(get.afterNumber(), TEXT_PAGE_ITEMS),
                    Math.max(get.afterNumber(), 0) < state.auditTrail.size() - TEXT_PAGE_ITEMS);
        } else if (query instanceof OmsCall.GetRequestRecord) {
            return record.describe();
        } else if (query instanceof OmsCall.GetReceiptsAfter get) {
            int from = get.matchingGroup();
            return from < 1 || from > Instrument.MAX_MATCHING_GROUP
                    ? new OmsReply.Failed("there is no matching group " + from)
                    : receipts.describeAfter(from, get.held(), receivedIds.applyAsLong(Streams.receipts(from, group)));
        } else if (query instanceof OmsCall.GetLastClosing) {
            return new OmsReply.LastClosing(closings.lastMs());
        } else if (query instanceof OmsCall.GetClaims) {
            return new OmsReply.Claims(brokers.claimants());
        } else if (query instanceof OmsCall.GetVenue) {
            return venue();
        }
        throw new NoOtherCase(query);
    }

    private OmsReply unknown(int accountId) {
        return new OmsReply.Failed("account " + accountId + " is not in order-management group " + group);
    }

    private OmsReply venue() {
        VenueTable venue = state.venue;
        return new OmsReply.Venue(
                group,
                venue.rulesVersion(),
                venue.get(VenueTable.SUPPLY_CAP),
                venue.state(0),
                state.accounts.ranges(),
                venue.instrumentCount(),
                (int) venue.get(VenueTable.RATE_LIMIT),
                (int) venue.get(VenueTable.ORDER_LIMIT),
                state.orders.count(),
                receipts.awaited(),
                reporter.lastId(),
                venue.get(VenueTable.SKIPPED_ITEMS),
                venue.get(VenueTable.STRAY_RESULTS),
                state.auditTrail.size() + 1,
                venue.matchingGroups().stream().map(states::describe).toList(),
                venue.reportsTransfers(),
                state.assets.definitions(),
                venue.retiredCount(),
                state.lostResults.slice(0, state.lostResults.size()),
                state.accounts.reportsStart());
    }

    private OmsReply instruments(int afterId) {
        VenueTable venue = state.venue;
        List<Listing> page = venue.listed
                .after(afterId)
                .limit(PAGE_ITEMS)
                .mapToObj(id -> {
                    Change.Listed listed = venue.listing(id);
                    Pressure pressure = venue.effectivePressure(venue.matchingGroup(id));
                    TradingState applies = venue.effectiveState(id);
                    List<TradingState> overruled = applies == venue.state(id) ? List.of() : List.of(venue.state(id));
                    return new Listing(
                            listed.instrument(), applies, pressure, listed.terms(), overruled, state.markets.of(id));
                })
                .toList();
        boolean more = page.size() == PAGE_ITEMS
                && venue.listed.hasAfter(page.get(PAGE_ITEMS - 1).instrument().id());
        IntStream assets = page.stream()
                .map(Listing::instrument)
                .flatMapToInt(instrument -> IntStream.of(instrument.base(), instrument.quote()));
        List<OmsReply.SymbolMove> moves = page.stream()
                .map(listing -> listing.instrument().id())
                .map(id -> new OmsReply.SymbolMove(state.namesakes.former(id), id))
                .filter(move -> move.from() != 0)
                .toList();
        return new OmsReply.Instruments(page, more, definitions(assets), moves);
    }

    /** The accounts that have had a login, a transfer or a setting of their own. */
    private OmsReply accounts(int afterAccount) {
        UsedIds used = state.accounts.used;
        int[] page = used.after(afterAccount).limit(PAGE_ITEMS).toArray();
        return new OmsReply.Accounts(
                IntStream.of(page).mapToObj(this::account).toList(),
                page.length == PAGE_ITEMS && used.hasAfter(page[PAGE_ITEMS - 1]));
    }

    private OmsReply.Account account(int accountId) {
        Accounts accounts = state.accounts;
        int slot = accounts.slot(accountId);
        return new OmsReply.Account(
                accountId,
                accounts.get(slot, Accounts.LAST_REQUEST),
                accounts.get(slot, Accounts.LAST_REPORT),
                accounts.getInt(slot, Accounts.OPEN_ORDERS),
                accounts.has(slot, Accounts.STOPPED),
                state.limits.ordersPerSecond(slot),
                state.limits.openOrders(slot),
                (int) accounts.detail(slot, Accounts.KEY_SERIAL));
    }

    /** A page may end before it is full, or even has a balance. */
    private OmsReply balances(OmsCall.GetBalances get) {
        List<Balance> page = new ArrayList<>();
        int looks = 0;
        var accounts = state.accounts.used.after(Math.max(get.account(), 0) - 1).iterator();
        for (int accountId; accounts.hasNext() && (accountId = accounts.nextInt()) <= get.lastAccount(); ) {
            int slot = state.accounts.slot(accountId);
            int afterAsset = accountId == get.account() ? Math.max(get.afterAsset(), -1) : -1;
            if (looks++ >= PAGE_LOOKS) {
                return balances(page, true, accountId, afterAsset);
            }
            for (var assets = possibleAssets(slot, afterAsset).iterator(); assets.hasNext(); looks++) {
                int asset = assets.nextInt();
                if (page.size() == PAGE_ITEMS || looks >= PAGE_LOOKS) {
                    return balances(page, true, accountId, asset - 1);
                }
                int holding = state.holdings.find(slot, asset);
                if (state.holdings.hasOverflowed(holding)) {
                    return tooLarge(accountId, asset, state.holdings.exactlyAvailable(holding));
                }
                if (holding != Pool.NONE) {
                    page.add(new Balance(
                            accountId, asset, state.holdings.available(holding), state.holdings.frozen(holding)));
                }
            }
        }
        return withHouse(get, page, looks);
    }

    /** The house account comes last, with the assets of which it has any. */
    private OmsReply withHouse(OmsCall.GetBalances get, List<Balance> page, int looksSoFar) {
        int house = AccountRange.houseOf(group);
        long first = get.account() == house ? Math.max(get.afterAsset(), -1) + 1L : 0;
        int limit = get.account() <= house && house <= get.lastAccount() ? state.house.assetLimit() : 0;
        for (int asset = (int) Math.min(first, limit), looks = looksSoFar; asset < limit; asset++) {
            if (page.size() == PAGE_ITEMS || looks++ >= PAGE_LOOKS) {
                return balances(page, true, house, asset - 1);
            }
            if (state.house.balance(asset) != 0) {
                page.add(new Balance(house, asset, state.house.available(asset), state.house.frozen(asset)));
            }
        }
        return balances(page, false, 0, 0);
    }

    private static OmsReply tooLarge(int accountId, int asset, BigInteger available) {
        return new OmsReply.Failed("account " + accountId + " has " + available + " units of asset " + asset
                + " available, which is more than a list of balances can hold; an operator must withdraw at least "
                + available.subtract(BigInteger.valueOf(Long.MAX_VALUE)));
    }

    /** In order, the assets after one that an account holds, and perhaps others. */
    private IntStream possibleAssets(int slot, int afterAsset) {
        Holdings holdings = state.holdings;
        if (state.accounts.extra(slot, Accounts.HOLDINGS) > MOST_SORTED) {
            // Cash alone can be held without being defined.
            return IntStream.concat(
                    afterAsset < Holdings.CASH ? IntStream.of(Holdings.CASH) : IntStream.empty(),
                    state.assets.used.after(Math.max(afterAsset, Holdings.CASH)));
        }
        return IntStream.iterate(holdings.newest(slot), holding -> holding != Pool.NONE, holdings::older)
                .map(holdings::asset)
                .filter(asset -> asset > afterAsset)
                .sorted();
    }

    private OmsReply balances(List<Balance> page, boolean more, int resumeAccount, int resumeAfterAsset) {
        List<Asset> assets = definitions(page.stream().mapToInt(Balance::asset));
        return new OmsReply.Balances(page, more, resumeAccount, resumeAfterAsset, assets);
    }

    private List<Asset> definitions(IntStream assets) {
        return assets.distinct()
                .mapToObj(state.assets::find)
                .filter(Objects::nonNull)
                .toList();
    }

    /** To the key of an account that is not shared, it gives the refusal that a shared one gives to a login. */
    private OmsReply sharing(TradeKey key) {
        Outcome outcome = sessions.judge(key);
        if (outcome == Outcome.ACCEPTED && brokers.hold(key.account())) {
            outcome = Outcome.FENCED;
        } else if (outcome == Outcome.ACCEPTED && !state.shared.isShared(state.accounts.slot(key.account()))) {
            outcome = Submission.SHARED_ACCOUNT;
        }
        return watch(key.account(), outcome);
    }

    private OmsReply watch(OmsCall.GetWatch get) {
        boolean revoked =
                state.revocations.contains(new Identity(Scope.WATCH, Integer.toString(get.account()), get.keySerial()));
        boolean retired = state.venue.hasRules6() && state.revocations.isRetired(Scope.WATCH, get.secret());
        return watch(
                get.account(), revoked ? Outcome.REVOKED_KEY : retired ? Submission.RETIRED_SECRET : Outcome.ACCEPTED);
    }

    private OmsReply watch(int accountId, Outcome ofKey) {
        if (!state.accounts.isPlaced(accountId)) {
            return new OmsReply.Watch(Outcome.UNKNOWN_ACCOUNT, 0, 0, 0, true, false);
        }
        int slot = state.accounts.slot(accountId);
        return new OmsReply.Watch(
                ofKey,
                state.accounts.get(slot, Accounts.LAST_REQUEST),
                state.accounts.get(slot, Accounts.LAST_REPORT),
                reporter.lastId(),
                !state.accounts.has(slot, Accounts.DESCRIBES_ORDERS),
                brokers.hold(accountId));
    }

    private OmsReply numbers(OmsCall.GetNumbers get) {
        List<Long> requests = new ArrayList<>();
        List<Long> reports = new ArrayList<>();
        for (long id = get.account(); id <= get.lastAccount() && requests.size() < PAGE_LOOKS; id++) {
            int slot = state.accounts.slot((int) id);
            requests.add(state.accounts.get(slot, Accounts.LAST_REQUEST));
            reports.add(state.accounts.get(slot, Accounts.LAST_REPORT));
        }
        return new OmsReply.Numbers(get.account(), requests, reports);
    }

    private OmsReply openOrders(OmsCall.GetOpenOrders get) {
        int slot = state.accounts.slot(get.account());
        List<Order> page = new ArrayList<>();
        List<Long> amends = new ArrayList<>();
        int order = state.orders.firstAfter(slot, get.afterRequest());
        for (; order != Pool.NONE && page.size() < PAGE_ITEMS; order = state.orders.next(order)) {
            page.add(describe(slot, order));
            state.amends.listRequests(state.orders.view(order), amends);
        }
        return new OmsReply.OpenOrders(
                state.accounts.get(slot, Accounts.LAST_REQUEST),
                state.accounts.get(slot, Accounts.LAST_REPORT),
                reporter.lastId(),
                page,
                order != Pool.NONE,
                state.restored.of(slot),
                amends,
                state.venue.hasRules6());
    }

    private OmsReply waiting(OmsCall.GetWaiting get) {
        int slot = state.accounts.slot(get.account());
        long lastReport = state.accounts.get(slot, Accounts.LAST_REPORT);
        List<Integer> groups = state.venue.matchingGroups().stream()
                .filter(matching -> matching >= get.matchingGroup())
                .sorted()
                .toList();
        List<Long> page = new ArrayList<>();
        for (int matching : groups) {
            long after = matching == get.matchingGroup() ? get.afterPlace() : 0;
            long place = state.sent.listWaiting(matching, slot, after, MOST_SEARCHED / groups.size(), PAGE_ITEMS, page);
            if (place != 0 || page.size() == PAGE_ITEMS) {
                var next = new OmsCall.GetWaiting(get.account(), place == 0 ? matching + 1 : matching, place);
                return new OmsReply.Waiting(lastReport, page, true, next);
            }
        }
        return new OmsReply.Waiting(lastReport, page, false, get);
    }

    private OmsReply orderState(OmsCall.GetOrder get) {
        int slot = state.accounts.slot(get.account());
        if (get.request() < 1 || get.request() > state.accounts.get(slot, Accounts.LAST_REQUEST)) {
            return new OmsReply.OrderState(Stage.UNUSED, Outcome.ACCEPTED, 0, 0, List.of());
        }
        int order = state.orders.find(slot, get.request(), Pool.NONE);
        List<Order> found = order == Pool.NONE ? List.of() : List.of(describe(slot, order));
        if (!ResendWindows.holds(state.accounts.view(slot), get.request())) {
            return stateBeyondWindow(slot, get.request(), found);
        }
        Stage stage = found.isEmpty() ? Stage.CLOSED : Stage.OPEN;
        long answer = state.windows.answer(state.accounts.view(slot), get.request());
        Outcome outcome = ResendWindows.outcome(answer);
        if (answer == ResendWindows.PENDING) {
            stage = Stage.PENDING;
        } else if (outcome != Outcome.ACCEPTED) {
            stage = Stage.REFUSED;
        }
        return new OmsReply.OrderState(
                stage, outcome, ResendWindows.group(answer), ResendWindows.sequence(answer), found);
    }

    /** Only the queues for matching know whether so old a request is still unanswered. */
    private OmsReply stateBeyondWindow(int slot, long request, List<Order> found) {
        List<Integer> groups = found.isEmpty()
                ? state.venue.matchingGroups()
                : List.of(state.venue.matchingGroup(found.get(0).instrument()));
        List<SentRequests.Wait> waits = groups.stream()
                .map(matching -> state.sent.waitOf(matching, slot, request, MOST_SEARCHED / groups.size()))
                .toList();
        if (waits.contains(SentRequests.Wait.WAITING)) {
            return new OmsReply.OrderState(Stage.PENDING, Outcome.ACCEPTED, 0, 0, found);
        }
        if (waits.contains(SentRequests.Wait.UNKNOWN)) {
            return new OmsReply.Failed(
                    "too many requests wait for matching to tell whether this is one; ask again later");
        }
        return found.isEmpty()
                ? new OmsReply.OrderState(Stage.CLOSED, Outcome.TOO_OLD, 0, 0, found)
                : new OmsReply.OrderState(Stage.OPEN, Outcome.ACCEPTED, 0, 0, found);
    }

    private Order describe(int slot, int order) {
        OpenOrders orders = state.orders;
        long orderAddress = orders.view(order);
        return new Order(
                orders.request(orderAddress),
                OpenOrders.instrument(orderAddress),
                OpenOrders.buys(orderAddress),
                OpenOrders.price(orderAddress),
                OpenOrders.open(orderAddress),
                orders.filled(orderAddress),
                orders.improvement(orderAddress),
                state.ids.copy(slot, orders.request(orderAddress), named).clientOrderId(),
                orders.stopState(orderAddress),
                orders.stopPrice(order),
                OpenOrders.cash(orderAddress));
    }
}
