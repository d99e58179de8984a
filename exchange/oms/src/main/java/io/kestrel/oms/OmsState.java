package io.kestrel.oms;

import static java.util.Objects.requireNonNull;

import io.kestrel.state.Fork;
import io.kestrel.state.FreeLists;
import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;
import io.kestrel.state.Pool;
import io.kestrel.stream.Outbox;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** The tables that several parts of the machine share. */
final class OmsState {
    /** Its arrays keep their order and meaning. Others come from {@link Memory#since} a later layout. */
    private static final int OLDEST_LAYOUT = 6;

    static final int LAYOUT_OF_RULES_2 = 7;
    static final int LAYOUT_OF_RULES_3 = 8;
    static final int LAYOUT_OF_RULES_4 = 9;
    static final int LAYOUT_OF_RULES_5 = 10;

    /** About an order's, so that even an entry of one account's orders seldom runs out. */
    private static final int BYTES_FOR_A_SPARE_ROW = 16;

    final Memory memory;
    /** For arrays that must stay unchanged until the third rules start. */
    final Memory sinceRules3;
    /** Likewise for the fourth. */
    final Memory sinceRules4;
    /** Likewise for the fifth. */
    final Memory sinceRules5;

    final Venue venue;
    final Accounts accounts;
    final Holdings holdings;
    final OrderPages pages;
    final OpenOrders orders;
    final Amends amends;
    final Capacities capacities;
    final SentRequests sent;
    final ResendWindows windows;
    final Revocations revocations;
    final AuditTrail auditTrail;
    final Notebooks notebooks;
    final Assets assets;
    final Limits limits;
    final PeerGroups peers;
    final UncountedReduces uncounted;
    final BusConsumers busConsumers;
    final FeeSchedules fees;
    final House house;
    final MarketSettings markets;

    /** How many groups the built-in bus has, for commands to compare their file with. Zero until a leader has said. */
    final LongArray busGroups;

    // Only in a fork.
    private final @Nullable Fork fork;
    private final @Nullable Postponed postponed;

    OmsState() {
        fork = null;
        postponed = null;
        memory = new Memory(OLDEST_LAYOUT);
        sinceRules3 = memory.since(LAYOUT_OF_RULES_3);
        sinceRules4 = memory.since(LAYOUT_OF_RULES_4);
        sinceRules5 = memory.since(LAYOUT_OF_RULES_5);
        venue = new Venue(memory);
        accounts = new Accounts(memory);
        holdings = new Holdings(memory, accounts, venue);
        pages = new OrderPages(memory, accounts);
        orders = new OpenOrders(memory, accounts, pages);
        amends = new Amends(memory.since(LAYOUT_OF_RULES_2), accounts, orders);
        capacities = new Capacities(memory.since(LAYOUT_OF_RULES_2), table -> new Occupancy(this).taken(table));
        sent = new SentRequests(memory);
        windows = new ResendWindows(memory, accounts, sent);
        revocations = new Revocations(memory);
        auditTrail = new AuditTrail(memory, venue, capacities);
        notebooks = new Notebooks(memory, accounts, venue, capacities);
        assets = new Assets(memory.since(LAYOUT_OF_RULES_2));
        limits = new Limits(accounts, venue);
        peers = new PeerGroups(sinceRules3);
        uncounted = new UncountedReduces(sinceRules3);
        busConsumers = new BusConsumers(sinceRules4);
        fees = new FeeSchedules(sinceRules5, accounts);
        house = new House(sinceRules5);
        markets = new MarketSettings(sinceRules5, venue);
        busGroups = sinceRules4.array(1);
    }

    /** A fork for one thread of {@link Partitions}. It can write accounts' own rows, and only read the other tables. */
    OmsState(OmsState whole, Postponed postponed) {
        this.postponed = postponed;
        fork = whole.memory.fork();
        memory = whole.memory;
        sinceRules3 = whole.sinceRules3;
        sinceRules4 = whole.sinceRules4;
        sinceRules5 = whole.sinceRules5;
        venue = whole.venue;
        capacities = whole.capacities;
        sent = whole.sent;
        revocations = whole.revocations;
        auditTrail = whole.auditTrail;
        notebooks = whole.notebooks;
        assets = whole.assets;
        peers = whole.peers;
        uncounted = whole.uncounted;
        busConsumers = whole.busConsumers;
        fees = whole.fees;
        house = whole.house;
        markets = whole.markets;
        busGroups = whole.busGroups;
        accounts = new Accounts(whole.accounts, fork);
        holdings = new Holdings(whole.holdings, fork, accounts, postponed);
        pages = new OrderPages(whole.pages, fork, accounts, postponed);
        orders = new OpenOrders(whole.orders, fork, accounts, pages);
        amends = new Amends(whole.amends, fork, accounts, orders);
        windows = new ResendWindows(whole.windows, fork, accounts);
        limits = new Limits(accounts, venue);
    }

    /** How a rule for a request, receipt or result writes to anything but its account's rows: at once, or in a fork at the merge. */
    Effect common(Effect effect) {
        return postponed == null ? effect : postponed.standInFor(effect);
    }

    Outbox common(Outbox outbox) {
        return postponed == null ? outbox : postponed.standInFor(outbox);
    }

    /** Brings a fork up to date. */
    void open() {
        requireNonNull(fork).open();
        pages.onOpened();
    }

    void join(OmsState finished) {
        requireNonNull(finished.fork).join();
        holdings.join(finished.holdings);
        pages.join(finished.pages);
    }

    void addToCounts(int moreOrders, int moreAmends) {
        orders.addToCount(moreOrders);
        amends.addToCount(moreAmends);
    }

    /** Whether one request or result of an account would find every row that it can need, with no array growing. */
    boolean hasSpareRows(int slot) {
        return orders.hasSpareRows(slot)
                && pages.free.hasAny(slot)
                && amends.free.hasAny(slot)
                && accounts.hasExtras(slot);
    }

    /** Before each entry of requests or results, however many threads will apply it. It does nothing before the fifth rules. */
    void levelFreeLists(int entryBytes) {
        if (venue.hasRules5()) {
            int wanted = Math.min(FreeLists.MOST_READY, 1 + entryBytes / BYTES_FOR_A_SPARE_ROW);
            orders.level(wanted);
            pages.free.level(wanted);
            amends.level(wanted);
        }
    }

    /** Rises with every change that can make a {@link Run} wrong. Other changes only spoil its hints. */
    long shape() {
        return (long) memory.moves() + accounts.lastSlot() + venue.instrumentCount() + venue.rulesVersion();
    }

    void restore(InputStream image) throws IOException {
        memory.restore(image);
        holdings.onRestored();
        accounts.used.addAll(accounts.highestUsedAccount(), account -> accounts.slot(account) != Pool.NONE);
        assets.used.addAll(assets.limit(), assets::has);
        venue.listed.addAll(venue.highestInstrument(), instrument -> venue.matchingGroup(instrument) != 0);
    }

    /** Call it once, from the entry that starts the second rules. */
    void startRules2() {
        memory.startLayout(LAYOUT_OF_RULES_2);
        holdings.startRules2();
        pages.startRules2();
        capacities.startRules2();
    }

    /** Likewise for the fifth. */
    void startRules5() {
        orders.startRules5();
        pages.free.start();
        amends.free.start();
    }
}
