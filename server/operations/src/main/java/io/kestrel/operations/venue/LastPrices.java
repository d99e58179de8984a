package io.kestrel.operations.venue;

import io.kestrel.client.GroupClient;
import io.kestrel.client.KestrelException;
import io.kestrel.client.OmsClient;
import io.kestrel.ledger.database.Ledgers;
import io.kestrel.ledger.record.Gap;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.GroupSettings;
import io.kestrel.operations.LedgerRecord;
import io.kestrel.operations.growth.Upgraded;
import io.kestrel.operations.verify.Drain;
import io.kestrel.protocol.BookCall;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Settings;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Trade;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** After an upgrade, gives the books the last prices that older rules did not keep. Bands and stops rest on them. */
public final class LastPrices {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** The record is read from its end, this many trades at a time. */
    private static final long STRETCH = 100_000;

    private final Cluster cluster;
    private final OmsClient first;

    public LastPrices(Cluster cluster) {
        this.cluster = cluster;
        first = cluster.venue().groups().get(0);
    }

    /** For a cluster that may have only just been started on old data. If it fails, what needs the prices stays refused. */
    public void seedAfterStart() throws IOException {
        try {
            seed();
        } catch (KestrelException e) {
            System.err.println("warning: " + e.getMessage() + "; run kestrel setup again");
        }
    }

    /** For a change that rests on a book's reference. Reading the record needs every group, so a book that has one does without. */
    public void seedFor(Instrument instrument) throws IOException {
        if (isDue() && (refusesBands() || referenceOf(instrument) == 0)) {
            seed();
        }
    }

    private boolean isDue() {
        return settings().wantsLastPrices();
    }

    private boolean refusesBands() {
        return settings().settings().stream()
                .anyMatch(each -> each instanceof Settings.OfVenue venue && venue.lacksLastPrices());
    }

    private OmsReply.SettingsPage settings() {
        return first.query(new OmsCall.GetSettings(0), OmsReply.SettingsPage.class);
    }

    private long referenceOf(Instrument instrument) {
        GroupClient matching =
                cluster.connections().group(cluster.config().members("matching-" + instrument.matchingGroup()));
        BookCall noLevels = new BookCall.GetLevels(instrument.id(), true, 1);
        return BookCall.Page.CODEC
                .decode(matching.call(true, BookCall.CODEC.encode(noLevels), TIMEOUT))
                .standing()
                .reference();
    }

    /** Does nothing unless the venue has been upgraded since this last succeeded. */
    private void seed() throws IOException {
        if (!isDue()) {
            return;
        }
        try {
            send(Ledgers.all(cluster.config()).isEmpty() ? List.of() : recorded());
        } catch (KestrelException e) {
            throw new KestrelException(
                    "the books have yet to get their last prices from the record: " + e.getMessage(), e);
        }
    }

    private List<OmsChange.LastPrice> recorded() throws IOException {
        // From then on, matching keeps the prices itself.
        for (int group = 1; group <= cluster.config().groups("matching"); group++) {
            String name = "matching-" + group;
            require(
                    Await.until(TIMEOUT, () -> Upgraded.rulesOf(cluster, name) >= 6),
                    name + " to start version 6 of its rules");
        }
        Drain drain = new Drain(cluster, TIMEOUT).withReceipts();
        require(Await.until(TIMEOUT, drain::poll), drain.waitingFor());
        Set<Integer> wanted = cluster.venue().instruments().stream()
                .filter(listing -> !listing.terms().retired())
                .map(listing -> listing.instrument().id())
                .collect(Collectors.toSet());
        Map<Integer, Trade> latest = new TreeMap<>();
        try (LedgerRecord record = new LedgerRecord(cluster)) {
            for (int group = 1; group <= cluster.config().groups("oms"); group++) {
                String stream = Streams.trades(group);
                long end = drain.end(stream);
                require(Await.until(TIMEOUT, () -> record.lastId(stream) >= end), "a ledger to post " + stream);
                lastTrades(record, stream, end, wanted)
                        .forEach((instrument, trade) -> latest.merge(
                                instrument, trade, (one, other) -> one.resultId > other.resultId ? one : other));
            }
        }
        return latest.values().stream()
                .map(trade -> new OmsChange.LastPrice(trade.instrument, trade.price))
                .toList();
    }

    /**
     * By instrument, for those of the wanted that have a trade in the stream since its last jump. The record does not show which of the
     * earlier trades the restore undid.
     */
    static Map<Integer, Trade> lastTrades(RecordSource record, String stream, long lastId, Set<Integer> wanted) {
        Map<Integer, Trade> found = new HashMap<>();
        Reader message = new Reader();
        long jumpId = Generations.start(Generations.of(lastId));
        for (long end = lastId; end > jumpId && found.size() < wanted.size(); ) {
            long start = Math.max(jumpId, end - STRETCH);
            Map<Integer, Trade> inStretch = new HashMap<>();
            List<Gap> gaps = record.forEach(stream, start, end, block -> {
                for (Reader messages = new Reader().wrap(block.messages()); messages.nextMessage(message); ) {
                    Trade trade = new Trade().read(message);
                    inStretch.put(trade.instrument, trade);
                }
            });
            inStretch.keySet().retainAll(wanted);
            inStretch.forEach(found::putIfAbsent);
            end = gaps.stream().mapToLong(gap -> gap.from().id()).reduce(start, Math::min);
        }
        return found;
    }

    private void send(List<OmsChange.LastPrice> prices) {
        for (int from = 0, to = -1; to < prices.size(); from = to) {
            to = Math.min(prices.size(), from + OmsChange.MAX_ITEMS);
            first.change(new OmsChange.SeedLastPrices(prices.subList(from, to), to < prices.size()));
        }
        first.awaitMatching(0);
        cluster.venue().groups().stream().skip(1).forEach(group -> GroupSettings.copy(first, group));
    }

    private static void require(boolean done, String awaited) {
        if (!done) {
            throw new KestrelException("waited " + TIMEOUT.toSeconds() + " s for " + awaited);
        }
    }
}
