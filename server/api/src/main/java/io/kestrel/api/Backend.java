package io.kestrel.api;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.client.OmsClient;
import io.kestrel.ledger.LedgerClient;
import io.kestrel.ledger.database.Ledgers;
import io.kestrel.ledger.record.Copies;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.ledger.statement.AccountHistory;
import io.kestrel.ledger.statement.PastListings;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.LoggedGroups;
import io.kestrel.operations.RecordedRequests;
import io.kestrel.operations.Venue;
import io.kestrel.operations.venue.DayCloser;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.TradeId;
import io.kestrel.requests.NotRecordedException;
import io.kestrel.requests.RequestRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The cluster as one version of its file describes it, reached with the API's own read key. For any thread. */
final class Backend {
    static final Duration TIMEOUT = Duration.ofSeconds(5);

    final Cluster cluster;
    final Venue venue;
    final Recent<Catalogue> catalogue;
    final Symbols symbols;
    final ConsumerSessions consumers;

    /** Orders have links of their own, so that none waits behind other callers' queries. */
    private final Cluster forOrders;

    private final List<OrderLink> orderLinks;

    private final Recent<OrderLink> datedLink = new Recent<>(Duration.ofMillis(100), this::learnDate);
    private final Recent<PastListings> pastListings;
    private final Map<OmsClient, RevocationCheck> revocations = new HashMap<>();

    /** By group. A recovery may lose accounts, so each {@link #undone} renews it. */
    private final Map<Integer, List<AccountRange>> knownAccounts = new ConcurrentHashMap<>();

    private final List<HeardLedger> ledgers;

    /** A ledger lets one key have 16 calls waiting. */
    private final Semaphore ledgerCalls = new Semaphore(12, true);

    /** As of the latest {@link #undone} or {@link #learnGeneration}. This host's file may be from before a restore. */
    private volatile int venuesGeneration;

    Backend(Cluster cluster, int callsASecond) throws IOException {
        this.cluster = cluster;
        ledgers = Ledgers.all(cluster.config()).stream()
                .map(ledger -> new LedgerClient(cluster.node(ledger.name())))
                .map(ledger -> new HeardLedger(ledger, ledger, ledger::lastIdAsync, TIMEOUT.dividedBy(2)))
                .toList();
        venue = cluster.venue().within(TIMEOUT);
        catalogue = new Recent<>(Duration.ofSeconds(1), () -> Catalogue.of(venue));
        pastListings = new Recent<>(
                Duration.ofSeconds(5),
                () -> PastListings.read(
                        record(), List.copyOf(ledgers()), venue.groups().size()));
        venue.groups().forEach(group -> revocations.put(group, new RevocationCheck(group)));
        symbols = new Symbols(catalogue);
        consumers = new ConsumerSessions(
                ConsumerSessions.roomIn(Runtime.getRuntime().maxMemory()),
                (key, stream) -> new ConsumerSession(ConsumerBus.open(cluster, key, stream), stream, key, callsASecond),
                System::nanoTime);
        forOrders = cluster.reopen();
        orderLinks = allGroups().stream()
                .map(group -> new OrderLink(
                        forOrders.connections().group(cluster.config().members("oms-" + group)),
                        venue.groups().get(group - 1)))
                .toList();
    }

    void close() {
        consumers.close();
        cluster.close();
        forOrders.close();
    }

    OrderLink orderLink(int group) {
        return orderLinks.get(group - 1);
    }

    /** The venue's date, from any group that answers. */
    long dateMs() {
        return orderLinks.stream()
                .filter(OrderLink::knowsDate)
                .findFirst()
                .orElseGet(datedLink::get)
                .dateMs();
    }

    private OrderLink learnDate() {
        return AnyGroup.ask(
                venue,
                "the date",
                group -> orderLinks.get(venue.groups().indexOf(group)).learnDate());
    }

    /** It waits only if no earlier call has shown it. */
    int groupOf(int account) {
        int known = knownGroupOf(account);
        return known != 0 ? known : venue.groups().indexOf(holderOf(account)) + 1;
    }

    Catalogue catalogueWith(Stream<Integer> instruments) {
        Catalogue known = catalogue.get();
        return instruments.allMatch(known.listings()::containsKey) ? known : catalogue.fresh();
    }

    /** Reads a group's record of requests from a time on, once that has all which the group had done before this call. */
    <T> T readRecord(OmsClient holder, long fromMs, BiFunction<RequestRecord, OmsReply.Venue, T> reading) {
        OmsReply.Venue group = holder.venue();
        var recorded = new RecordedRequests(cluster, group.group());
        var record = new RequestRecord(
                recorded.ledgers().stream().map(recorded::running).toList());
        var end = recorded.end(TIMEOUT);
        try {
            return inTurnAtLedgers(() -> {
                record.await(end, TIMEOUT);
                return reading.apply(record, group);
            });
        } catch (NotRecordedException e) {
            long startMs = record.startMs();
            throw record.hasHeardAll() && startMs >= fromMs
                    ? new Refusal(404, "closed orders are kept only from " + (startMs + 1)).as("not_kept", true)
                    : e;
        }
    }

    /** Every revocation goes to every group, and only the first has all the older ones of keys that are no account's. */
    boolean isRevoked(Identity key, OmsClient holder) {
        return revocationsOf(key, holder).containAny(List.of(key));
    }

    /** Its secret may have been retired since the key was found genuine. */
    void requireUnrevoked(Key key, OmsClient holder) {
        if (revocationsOf(key.identity(), holder).containAny(List.of(key.identity(), key.origin()))) {
            throw new Refusal(401, "the key is revoked");
        }
    }

    private RevocationCheck revocationsOf(Identity key, OmsClient holder) {
        return requireNonNull(revocations.get(
                key.scope().isOfAccount() ? holder : venue.groups().get(0)));
    }

    /** Zero unless an earlier call has shown it. It never waits. */
    int knownGroupOf(int account) {
        return knownAccounts.entrySet().stream()
                .filter(group -> group.getValue().stream().anyMatch(range -> range.contains(account)))
                .mapToInt(Map.Entry::getKey)
                .findFirst()
                .orElse(0);
    }

    OmsClient holderOf(int account) {
        try {
            OmsClient holder = venue.holderOf(account);
            if (knownGroupOf(account) == 0) {
                knownAccounts.put(
                        venue.groups().indexOf(holder) + 1, holder.venue().accounts());
            }
            return holder;
        } catch (IllegalArgumentException e) {
            throw new Refusal(404, String.valueOf(e.getMessage()));
        }
    }

    /** Whether the rows with a generation's result IDs and this instrument's number are its own. */
    boolean isSameIn(int generation, Instrument today) {
        return generation >= Math.max(venuesGeneration, cluster.config().generation())
                || pastListings.get().isSameIn(generation, today);
    }

    /** What a row's instrument was. One that is still listed has today's symbol. */
    Instrument instrumentIn(int generation, int number, Catalogue today) {
        return Optional.ofNullable(today.listings().get(number))
                .map(OmsReply.Listing::instrument)
                .filter(instrument -> isSameIn(generation, instrument))
                .or(() -> pastListings.get().find(generation, number))
                .orElseThrow(() -> new KestrelException("no ledger that answers has the listing of instrument " + number
                        + " in generation " + generation + ", which a restore has given up"));
    }

    /** The same, under the symbol with which it traded. */
    Instrument tradedIn(int generation, int number) {
        Catalogue today = catalogueWith(Stream.of(number));
        Instrument instrument = instrumentIn(generation, number, today);
        return instrument.withSymbol(today.tradedAs(instrument));
    }

    void learnGeneration() {
        venuesGeneration = Generations.of(venue.groups().get(0).venue().lastReportId());
    }

    /** For one thread. */
    RecordSource record() {
        return new Copies(ledgers());
    }

    /** For one reading of all trades, which must see all that was done before this call. */
    ProvedRecord provedRecord() {
        return provedRecord(new GroupEnds(cluster).await(allGroups(), allGroups()));
    }

    /** One that is proved to have any trade with this ID, or else it throws. It is empty if matching has had no such result. */
    Optional<RecordSource> recordThrough(TradeId id) {
        if (!GroupEnds.hasMatched(cluster, id)) {
            return Optional.empty();
        }
        ProvedRecord record = provedRecord(new GroupEnds(cluster)
                .awaitSettled(Map.of(Streams.results(id.matchingGroup()), id.resultId()), allGroups()));
        allGroups().forEach(group -> record.await(Streams.trades(group)));
        if (!record.lack().isEmpty()) {
            throw new KestrelException(record.lack());
        }
        return Optional.of(record);
    }

    private ProvedRecord provedRecord(GroupEnds ends) {
        return new ProvedRecord(
                ledgers().stream()
                        .map(ledger -> new ProvedRecord.Ledger(ledger, ledger::lastIdAsync))
                        .toList(),
                ends::writtenId,
                TIMEOUT);
    }

    private List<Integer> allGroups() {
        return IntStream.rangeClosed(1, venue.groups().size()).boxed().toList();
    }

    /** Wait for order management first, or a lost group's callers would take all the turns. */
    <T> T inTurnAtLedgers(Supplier<T> reading) {
        ledgerCalls.acquireUninterruptibly();
        try {
            return reading.get();
        } finally {
            ledgerCalls.release();
        }
    }

    Undone undone() {
        List<OmsReply.Venue> groups =
                venue.groups().stream().map(OmsClient::venue).toList();
        groups.forEach(group -> knownAccounts.put(group.group(), group.accounts()));
        venuesGeneration = Generations.of(groups.get(0).lastReportId());
        if (venuesGeneration == 1) {
            return Undone.NOTHING;
        }
        return new Undone(
                groups.stream().map(OmsReply.Venue::lostResults).toList(),
                bust -> venue.groups()
                        .get(bust.buyer().omsGroup() - 1)
                        .query(new OmsCall.GetBust(bust.id()), OmsReply.BustStatus.class)
                        .status()
                        .hasBegun());
    }

    /** Says which groups publish trades that this file does not know to read, or nothing. */
    Optional<String> unreadGroups() {
        return new LoggedGroups(cluster).omsGroupsNotInFile(TIMEOUT);
    }

    /** It says that there is no more only if that is proved. */
    <T extends AccountHistory.Item> AccountHistory.Page<T> page(
            int account, OmsClient holder, Class<T> kind, AccountHistory.Cursor from, int limit) {
        int own = venue.groups().indexOf(holder) + 1;
        List<Integer> takers = kind == AccountHistory.Fill.class ? allGroups() : List.of(own);
        GroupEnds ends = new GroupEnds(cluster).await(List.of(own), takers);
        return inTurnAtLedgers(() -> {
            ProvedRecord record = provedRecord(ends);
            record.await(Streams.changes(own));
            takers.forEach(group -> record.await(Streams.trades(group)));
            return pageOf(record, account, kind, from, limit);
        });
    }

    private <T extends AccountHistory.Item> AccountHistory.Page<T> pageOf(
            ProvedRecord record, int account, Class<T> kind, AccountHistory.Cursor from, int limit) {
        var history = new AccountHistory(
                record,
                List.copyOf(ledgers()),
                venue.groups().size(),
                new DayCloser(cluster, record),
                System.currentTimeMillis());
        AccountHistory.Page<T> page;
        try {
            page = history.page(account, kind, from, limit);
        } catch (IllegalArgumentException e) {
            // The entry that it should follow may be in what the ledgers lack.
            throw record.lack().isEmpty() ? e : new KestrelException(record.lack(), e);
        }
        // Afterwards, since a group may be added meanwhile.
        unreadGroups().ifPresent(cause -> {
            throw new KestrelException(cause);
        });
        return record.vouchFor(page);
    }

    private List<HeardLedger> ledgers() {
        if (ledgers.isEmpty()) {
            throw new KestrelException("the cluster has no ledger");
        }
        return ledgers;
    }
}
