package io.kestrel.protocol;

import io.kestrel.platform.Identity;
import io.kestrel.protocol.shared.ClosedOrder;
import io.kestrel.protocol.shared.OrderFees;
import io.kestrel.protocol.shared.SharedAnswer;
import java.util.List;
import java.util.Locale;

/**
 * The replies to {@link OmsCall}s. A page says whether there is {@code more}. One of instruments or balances brings the
 * {@code assets} that it names, if they are defined.
 */
public sealed interface OmsReply {
    Codec<OmsReply> CODEC = Codec.of(OmsReply.class);

    /** {@code repeated} says that a transfer's key had been applied before. */
    @Tag(1)
    record Done(boolean repeated) implements OmsReply {}

    /** Whether the group has had {@link OmsCall.CompleteClaim} for a key that is not revoked. */
    @Tag(173)
    record Claim(boolean complete) implements OmsReply {}

    /** Nothing was changed. */
    @Tag(2)
    record Failed(String cause) implements OmsReply {}

    /**
     * The group's settings, and the accounts that are placed in it.
     *
     * @param skippedItems malformed items of gateways' batches
     * @param strayResults results and receipts that contradict this group's orders; anything but zero is an alarm
     * @param nextAuditNumber the number that the audit trail's next entry will have; zero from a release before 0.4.0
     * @param recovery changes with each restore and forced admission, which may lose listings, assets and accounts. Whoever keeps a copy of
     *     those must then read it anew. It is zero before the eighth rules
     */
    @Tag(3)
    record Venue(
            int group,
            int rulesVersion,
            long supplyCap,
            TradingState state,
            List<AccountRange> accounts,
            int instruments,
            int ordersPerSecond,
            int openOrdersLimit,
            long openOrders,
            long awaitingReceipt,
            long lastReportId,
            long skippedItems,
            long strayResults,
            @Since(4) long nextAuditNumber,
            @Since(5) List<Matching> matching,
            @Since(5) boolean reportsTransfers,
            @Since(6) int assetDefinitions,
            @Since(6) int retiredInstruments,
            @Since(6) List<LostResults> lostResults,
            @Since(8) long recovery)
            implements OmsReply {}

    /** Results that a restore has passed over. Whatever trades the group had made of them are undone. */
    record LostResults(int matchingGroup, long afterId, long throughId) {
        public boolean include(Trade trade) {
            return include(trade.matchingGroup, trade.resultId);
        }

        public boolean include(int itsGroup, long resultId) {
            return itsGroup == matchingGroup && afterId < resultId && resultId <= throughId;
        }
    }

    /**
     * How far a matching group with instruments has come with this group's messages.
     *
     * @param confirmed how many of those {@code sent} it has committed. A change of state counts once it has been decided
     * @param state the venue's, in that group
     * @param version the highest that this group has heard of any of that group's states
     * @param unheard the order-management groups that have yet to answer the latest {@link OmsCall.CallRoll} there
     */
    record Matching(
            int group,
            long sent,
            long confirmed,
            TradingState state,
            long version,
            @Since(6) List<Integer> unheard) {}

    /** {@code memory} is what the capacities were last made to fit. */
    @Tag(40)
    record Capacities(List<TableUse> tables, OmsCall.SetMemory memory) implements OmsReply {}

    /** A table that accounts share may be a quarter over its capacity. {@code fixed} is true if an operator set it. */
    record TableUse(Capacity table, long used, long capacity, boolean fixed) {}

    /** One instrument's symbol has gone to another. */
    record SymbolMove(int from, int to) {}

    /** {@code moves} are those to these listings that the group has seen. The first group has seen all. */
    @Tag(4)
    record Instruments(
            List<Listing> listings,
            boolean more,
            @Since(2) List<Asset> assets,
            @Since(5) List<SymbolMove> moves) implements OmsReply {
        public Instruments(List<Listing> listings, boolean more) {
            this(listings, more, List.of(), List.of());
        }
    }

    /**
     * An instrument, what operators allow on it, and the pressure that applies to it.
     *
     * @param state the stricter of the instrument's own and the venue's
     * @param overruled the instrument's own state if the venue's is stricter, and otherwise empty
     */
    record Listing(
            Instrument instrument,
            TradingState state,
            Pressure pressure,
            @Since(2) Terms terms,
            @Since(5) List<TradingState> overruled,
            @Since(5) MarketRules rules) {
        public Listing(Instrument instrument, TradingState state, Pressure pressure) {
            this(instrument, state, pressure, Terms.PLAIN, List.of(), MarketRules.NONE);
        }

        /** What applies while the venue is open. */
        public TradingState ownState() {
            return overruled.isEmpty() ? state : overruled.get(0);
        }
    }

    /** By ID. */
    @Tag(13)
    record Assets(List<Asset> assets, boolean more) implements OmsReply {}

    /** A page may be empty although there is more. See {@link OmsCall.GetBalances#after}. */
    @Tag(5)
    record Balances(
            List<Balance> balances,
            boolean more,
            int resumeAccount,
            int resumeAfterAsset,
            @Since(2) List<Asset> assets) implements OmsReply {
        public Balances(List<Balance> balances, boolean more, int resumeAccount, int resumeAfterAsset) {
            this(balances, more, resumeAccount, resumeAfterAsset, List.of());
        }
    }

    /** The rates that an account's next order would have, and whether they are its {@code own} or the default. */
    @Tag(140)
    record Fees(FeeRates rates, boolean own) implements OmsReply {}

    /**
     * By instrument, the settings that have ever been changed.
     *
     * @param wantsLastPrices the group awaits an {@link OmsChange.SeedLastPrices}
     */
    @Tag(160)
    record SettingsPage(List<Settings> settings, boolean more, boolean wantsLastPrices) implements OmsReply {}

    /** The broker keys whose accounts are closed to trade keys. */
    @Tag(210)
    record Claims(List<Identity> keys) implements OmsReply {}

    /** The second in which the group last closed its days, or zero. */
    @Tag(212)
    record LastClosing(long timeMs) implements OmsReply {}

    /**
     * A matching group's receipts after a position.
     *
     * @param idle whether they follow that position, and concern only questions
     * @param answeredId how far they have acknowledged the orders stream
     * @param sequence the last that they have named
     */
    @Tag(211)
    record ReceiptsAfter(long lastId, boolean idle, long answeredId, long sequence) implements OmsReply {}

    /** The account's last numbers as of a place in the reports stream, unless the outcome refuses the key. Its answers say nothing of their orders if {@code undescribed}. */
    @Tag(141)
    record Watch(
            Outcome outcome,
            long lastRequest,
            long lastReport,
            long streamId,
            @Since(6) boolean undescribed,
            @Since(6) boolean heldByBroker)
            implements OmsReply {}

    /** The last request and report of each account from this one on, with none left out. Both are zero if the group has none. */
    @Tag(27)
    record Numbers(int account, List<Long> lastRequests, List<Long> lastReports) implements OmsReply {}

    @Tag(142)
    record BustStatus(Bust.Status status) implements OmsReply {}

    /** One account's holding of one asset. */
    record Balance(int account, int asset, long available, long frozen) {}

    /**
     * Orders by request number, as of the account's report {@code lastReport} and ID {@code streamId} of the reports
     * stream. Those whose "accepted" is still to come are included. Reports carry an order's whole state, so a trader
     * may read later pages at later times and then apply every report after the first page's.
     *
     * @param amends the requests to amend these orders whose results have yet to come
     * @param listsWaiting whether every member of the group can read a {@link OmsCall.GetWaiting}
     */
    @Tag(6)
    record OpenOrders(
            long lastRequest,
            long lastReport,
            long streamId,
            List<Order> orders,
            boolean more,
            @Since(6) Restores restores,
            @Since(6) List<Long> amends,
            @Since(6) boolean listsWaiting)
            implements OmsReply {
        public OpenOrders(long lastRequest, long lastReport, long streamId, List<Order> orders, boolean more) {
            this(lastRequest, lastReport, streamId, orders, more, Restores.NONE, List.of(), false);
        }
    }

    /** Some of an account's requests that wait for matching, as of its report {@code lastReport}. Any page may be empty. */
    @Tag(28)
    record Waiting(long lastReport, List<Long> requests, boolean more, OmsCall.GetWaiting next) implements OmsReply {}

    /**
     * An open order. The fields mean what they do in a {@link Report}.
     *
     * @param stopPrice zero if it has none, or was entered before the seventh rules
     * @param cash what a market buy may still spend, in ticks times lots
     */
    record Order(
            long request,
            int instrument,
            boolean buy,
            long price,
            long open,
            long filled,
            long improvement,
            @Since(5) String clientOrderId,
            @Since(7) StopState stop,
            @Since(7) long stopPrice,
            @Since(7) long cash) {
        public Order(long request, int instrument, boolean buy, long price, long open, long filled, long improvement) {
            this(request, instrument, buy, price, open, filled, improvement, "");
        }

        public Order(
                long request,
                int instrument,
                boolean buy,
                long price,
                long open,
                long filled,
                long improvement,
                String clientOrderId) {
            this(request, instrument, buy, price, open, filled, improvement, clientOrderId, StopState.NONE, 0, 0);
        }

        public boolean isMarket() {
            return price == 0;
        }

        public boolean isStop() {
            return stop == StopState.WAITING || stop == StopState.TRIGGERED;
        }

        /** Its name in lists: {@code limit}, {@code market}, {@code stop_limit} or {@code stop_market}, or else {@code unknown}. */
        public String type() {
            return stop == StopState.UNKNOWN
                    ? "unknown"
                    : (isStop() ? "stop_" : "") + (isMarket() ? "market" : "limit");
        }
    }

    /** Whether an order has a stop, and so whether it is in its book. */
    enum StopState {
        /** Order management does not say before the seventh rules. */
        UNKNOWN,
        NONE,
        /** It is not in the book. */
        WAITING,
        TRIGGERED;

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /**
     * What has become of one request.
     *
     * @param outcome the refusal, at stage {@link Stage#REFUSED}. At {@link Stage#CLOSED}, {@link Outcome#TOO_OLD} says
     *     that it is no longer known whether the request was accepted or refused
     * @param group with {@code sequence}: zero unless the request was accepted and is in the resend window
     * @param order the order at stage {@link Stage#OPEN}, or at {@link Stage#PENDING} if the request enters one
     */
    @Tag(7)
    record OrderState(Stage stage, Outcome outcome, int group, long sequence, List<Order> order) implements OmsReply {}

    /** How far a request has come. */
    enum Stage {
        /** The account has not used this number. */
        UNUSED,
        /** Funded, and on its way to matching. */
        PENDING,
        OPEN,
        REFUSED,
        /** Nothing of it is open. The outcome says whether it is known to have been accepted. */
        CLOSED
    }

    /**
     * One page's share of each asset's totals: add up all pages. They show one moment only if every page has the same
     * {@code version}, which changes whenever funds move.
     */
    @Tag(8)
    record Totals(long version, List<AssetTotal> assets, boolean more, OmsCall.GetTotals next) implements OmsReply {}

    /**
     * In one group, {@code frozen} equals {@code needed} by open orders. Over all groups, once they have applied the
     * same results, {@code available + frozen} equals {@code deposited}, which is net of withdrawals.
     */
    record AssetTotal(int asset, long deposited, long available, long frozen, long needed) {}

    /** Oldest first. */
    @Tag(9)
    record Revocations(
            List<Identity> keys, boolean more, @Since(8) long recovery) implements OmsReply {}

    /** Entries are numbered from 1. A gap in the numbers is where old ones have made room. */
    @Tag(10)
    record AuditTrail(List<AuditEntry> entries, boolean more) implements OmsReply {}

    /**
     * {@code hasVersions} is whether the group has started {@link ConsumerList#RULES}, and {@code mayKeepEnds} {@link ConsumerList#RULES_OF_ENDS}.
     *
     * @param recovery the number after which the group's counters went on at its latest restore or forced admission, or zero
     */
    @Tag(80)
    record Consumers(
            ConsumerList list,
            @Since(5) boolean hasVersions,
            @Since(6) boolean mayKeepEnds,
            @Since(6) long recovery) implements OmsReply {}

    /** The requests stream. Its present life began after {@code start}. See {@link Recorded}. */
    @Tag(200)
    record RequestRecord(long life, Position start, Position trimmed, long lastId) implements OmsReply {
        public Recorded.Point end() {
            return new Recorded.Point(life, lastId);
        }
    }

    /**
     * The group's date, at some moment of the call.
     *
     * @param doubt why nothing that lasts may rest on it, or empty
     */
    @Tag(231)
    record Date(long timeMs, String doubt) implements OmsReply {}

    /**
     * The answers to the first so many requests, in their order. Any others have not been looked at.
     *
     * @param timeMs the venue's date
     * @param floorMs no account takes a new ID of this date or an earlier one
     */
    @Tag(240)
    record SharedAnswers(List<SharedAnswer> answers, long timeMs, long floorMs) implements OmsReply {}

    /**
     * What the group remembers of an ID. If that has entered an order, the order is either {@code open} or {@code closed}.
     *
     * @param isOrder whether its request was a new order or a replace
     * @param mayBeForgotten whether it is so old that an unknown ID may have been used
     * @param mayBeNumbered whether a numbered session or a broker may have used it. If its order is open, one has, and its fees are unknown
     * @param mayBeFromTheFuture whether it may have been used under a date that was ahead, and forgotten. It can then be used again
     */
    @Tag(241)
    record SharedOrder(
            SharedAnswer answer,
            boolean isOrder,
            List<Order> open,
            List<ClosedOrder> closed,
            OrderFees fees,
            boolean mayBeForgotten,
            @Since(8) boolean mayBeNumbered,
            @Since(8) boolean mayBeFromTheFuture)
            implements OmsReply {}

    /** Who did what. {@code error} is empty unless the change failed. */
    record AuditEntry(long number, long timeMs, Identity by, String action, String error) {}

    @Tag(11)
    record Accounts(List<Account> accounts, boolean more) implements OmsReply {}

    /**
     * An empty page is the end.
     *
     * @param writersLastRequest the account's last request when the last session that wrote notes was over
     */
    @Tag(12)
    record Notes(List<Note> notes, long writersLastRequest) implements OmsReply {}

    /** Notes were stored. Their writer should keep less, the less of the group's room for notes is free. */
    @Tag(20)
    record NotesStored(long freeBytes, long capacityBytes) implements OmsReply {}

    /** {@code errors} has an item for each save: why nothing of it was stored, or empty. */
    @Tag(170)
    record SavesStored(List<String> errors, NotesStored room) implements OmsReply {}

    /** Where the group's changes and trades end. They hold a {@link Change.Closed} of the present second. */
    @Tag(60)
    record DaysClosed(long changeId, long tradeId) implements OmsReply {}

    /** An account's counters, the limits that apply to it, and the serial of the key that last logged in. */
    record Account(
            int account,
            long lastRequest,
            long lastReport,
            int openOrders,
            boolean stopped,
            int ordersPerSecond,
            int openOrdersLimit,
            @Since(2) int keySerial) {}
}
