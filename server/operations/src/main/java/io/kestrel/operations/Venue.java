package io.kestrel.operations;

import io.kestrel.client.Connections;
import io.kestrel.client.KestrelException;
import io.kestrel.client.OmsClient;
import io.kestrel.client.Waiting;
import io.kestrel.config.ClusterConfig;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Asset;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Phase;
import io.kestrel.protocol.TradingState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * All order-management groups as one: sends each change to the groups that it concerns. With a file that lacks a group,
 * changes fail, but one that stops trading or shuts out a key is first made where it can be.
 */
public final class Venue {
    private static final ExecutorService CALLS =
            Executors.newCachedThreadPool(call -> Threads.daemon("venue-call", call));

    private final List<OmsClient> groups;
    private final int matchingGroups;
    private final LoggedGroups logged;

    public Venue(ClusterConfig config, Connections connections, LoggedGroups logged) {
        this.logged = logged;
        this.groups = IntStream.rangeClosed(1, config.groups("oms"))
                .mapToObj(group -> connections.oms(config.members("oms-" + group)))
                .toList();
        this.matchingGroups = config.groups("matching");
    }

    private Venue(Venue other, Duration limit) {
        logged = other.logged;
        groups = other.groups.stream().map(group -> group.within(limit)).toList();
        matchingGroups = other.matchingGroups;
    }

    /** The same venue with another limit on each call to order management. */
    public Venue within(Duration limit) {
        return new Venue(this, limit);
    }

    public List<OmsClient> groups() {
        return groups;
    }

    /** The group that holds an account. All are asked at once, so one that is away holds up only its own accounts. */
    public OmsClient holderOf(int account) {
        int house = AccountRange.groupOfHouse(account);
        if (house >= 1 && house <= groups.size()) {
            return groups.get(house - 1);
        }
        CompletionService<Optional<OmsClient>> answers = new ExecutorCompletionService<>(CALLS);
        for (OmsClient group : groups) {
            var unused = answers.submit(() -> Optional.of(group)
                    .filter(asked -> asked.venue().accounts().stream().anyMatch(range -> range.contains(account))));
        }
        KestrelException away = null;
        for (int left = groups.size(); left > 0; left--) {
            try {
                Optional<OmsClient> holder = Waiting.forResult(answers.take());
                if (holder.isPresent()) {
                    return holder.get();
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new KestrelException("interrupted while waiting for the cluster", e);
            } catch (KestrelException e) {
                away = e;
            }
        }
        if (away != null) {
            throw away;
        }
        logged.requireInFile();
        throw new IllegalArgumentException("there is no account " + account);
    }

    /** Applies a transfer in the group that holds its accounts, and its key once in the whole venue. All groups must answer. */
    public OmsReply.Done transfer(OmsChange.Transfer transfer) {
        if (transfer.movements().isEmpty()) {
            throw new IllegalArgumentException("a transfer needs a movement");
        }
        return holderOf(transfer.movements().get(0).account()).transfer(transfer, groups);
    }

    /** A halt reaches the groups that it can without waiting for a lost one, and returns once no further trade can be made. If it fails, send it again. */
    public void changeEverywhere(OmsChange change) {
        boolean restricts = change instanceof OmsChange.Revoke
                || (change instanceof OmsChange.SetTrading trading && trading.state() != TradingState.OPEN);
        if (restricts) {
            new Broadcast(groups, CALLS).send(change);
            logged.requireInFileAfterActing();
        } else {
            logged.requireInFile();
            new Broadcast(groups, CALLS).send(change);
        }
    }

    public List<OmsReply.Listing> instruments() {
        return instrumentsOf(groups.get(0));
    }

    /** The matching group of an instrument that has not been given one. */
    public int usualMatchingGroup(int instrument) {
        return (instrument - 1) % matchingGroups + 1;
    }

    /** Lets an instrument's orders in, once it is in this phase. */
    public void open(int instrument, Phase phase) {
        logged.requireInFile();
        new Broadcast(groups, CALLS).open(instrument, phase);
    }

    public void list(Instrument instrument) {
        list(instrument, false);
    }

    public void list(Instrument instrument, boolean closed) {
        requireListable(instrument);
        new Broadcast(groups, CALLS).list(instrument, closed);
    }

    /** Changes a symbol's tick or lot, as {@link OmsChange.Relist} says, and returns the listing that has the symbol afterwards. */
    public OmsReply.Listing relist(int instrument, String tick, String lot) {
        try {
            changeEverywhere(new OmsChange.Relist(instrument, tick, lot));
        } catch (OmsClient.Refused e) {
            // The first group has judged the tick and the lot, and has changed nothing.
            throw new IllegalArgumentException(e.getMessage(), e);
        }
        Map<Integer, Integer> heirs = pagesOf(groups.get(0)).stream()
                .flatMap(page -> page.moves().stream())
                .collect(Collectors.toMap(OmsReply.SymbolMove::from, OmsReply.SymbolMove::to));
        int heir = instrument;
        while (heirs.containsKey(heir)) {
            heir = heirs.get(heir);
        }
        return groups.get(0).listing(heir);
    }

    private void requireListable(Instrument instrument) {
        if (instrument.matchingGroup() < 1 || instrument.matchingGroup() > matchingGroups) {
            throw new IllegalArgumentException("the cluster has no group matching-" + instrument.matchingGroup());
        }
        logged.requireInFile();
    }

    public void name(OmsChange.AddAsset asset) {
        logged.requireInFile();
        new Broadcast(groups, CALLS).regainListings();
        groups.get(0).change(asset);
        copyMarket();
    }

    public List<Asset> assets() {
        return groups.get(0).assets();
    }

    private void copyMarket() {
        new Broadcast(groups, CALLS).copyMarket();
    }

    /**
     * Adds the accounts from {@code first} to {@code last} that no group holds yet.
     *
     * @param omsGroup where they go, or 0 to deal them to all groups in turn
     * @return how many were new
     */
    public int addAccounts(int first, int last, int omsGroup) {
        if (first < 1 || last < first || last > AccountRange.MAX_ACCOUNT) {
            throw new IllegalArgumentException("accounts go from 1 to " + AccountRange.MAX_ACCOUNT
                    + ", lowest first; not " + first + " to " + last);
        }
        logged.requireInFile();
        if (omsGroup < 0 || omsGroup > groups.size()) {
            throw new IllegalArgumentException("the cluster has no group oms-" + omsGroup);
        }
        for (int group = 1; group <= groups.size(); group++) {
            if ((omsGroup == 0 || omsGroup == group)
                    && groups.get(group - 1).venue().supplyCap() == 0) {
                throw new KestrelException("oms-" + group + " is not set up yet; run kestrel setup");
            }
        }
        BitSet missing = new BitSet();
        missing.set(first, last + 1);
        groups.forEach(group ->
                group.venue().accounts().forEach(range -> accountsIn(range).forEach(missing::clear)));
        int added = missing.cardinality();
        GroupClaims.copy(groups, omsGroup == 0 ? groups : List.of(groups.get(omsGroup - 1)), missing);
        int stride = omsGroup == 0 ? groups.size() : 1;
        for (int start = missing.nextSetBit(0); start >= 0; start = missing.nextSetBit(start)) {
            int end = start;
            while (missing.get(end + stride)) {
                end += stride;
            }
            AccountRange range = new AccountRange(start, end, stride);
            groups.get(omsGroup == 0 ? (start - 1) % stride : omsGroup - 1).change(new OmsChange.AddAccounts(range));
            accountsIn(range).forEach(missing::clear);
        }
        return added;
    }

    /** Older groups come first, so their caps have fallen before a new group gets its share. No cap is raised. */
    public void shareSupplyCap() {
        long cap = Long.MAX_VALUE / groups.size();
        for (OmsClient group : groups) {
            long own = group.venue().supplyCap();
            if (own == 0 || own > cap) {
                group.change(new OmsChange.SetSupplyCap(cap));
            }
        }
    }

    /** Gives every group the first group's assets, instruments and settings, and a plain instrument for each unused ID up to {@code count}. */
    public void listNumberedInstruments(int count) {
        new Broadcast(groups, CALLS).regainListings();
        OmsClient first = groups.get(0);
        GroupListings.inBatches(
                GroupListings.of(first).missingUpTo(count, this::usualMatchingGroup),
                some -> first.change(new OmsChange.ListInstruments(some)));
        copyMarket();
    }

    public static List<OmsReply.Listing> instrumentsOf(OmsClient group) {
        return pagesOf(group).stream().flatMap(page -> page.listings().stream()).toList();
    }

    public static List<OmsReply.Instruments> pagesOf(OmsClient group) {
        List<OmsReply.Instruments> pages = new ArrayList<>();
        for (int afterId = 0; ; ) {
            OmsReply.Instruments page = group.query(new OmsCall.GetInstruments(afterId), OmsReply.Instruments.class);
            pages.add(page);
            if (!page.more()) {
                return pages;
            }
            afterId =
                    page.listings().get(page.listings().size() - 1).instrument().id();
        }
    }

    public static IntStream accountsIn(AccountRange range) {
        return IntStream.rangeClosed(0, (range.last() - range.first()) / range.stride())
                .map(step -> range.first() + step * range.stride());
    }
}
