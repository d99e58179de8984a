package io.kestrel.cli.data;

import io.kestrel.cli.common.ClusterCommand;
import io.kestrel.cli.common.Output;
import io.kestrel.cli.common.TimeArgument;
import io.kestrel.client.Book;
import io.kestrel.gateway.session.listing.Listed;
import io.kestrel.ledger.statement.PastListings;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.LedgerRecord;
import io.kestrel.operations.LoggedGroups;
import io.kestrel.operations.RecordedRequests;
import io.kestrel.operations.Venue;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Uncrossing;
import io.kestrel.requests.PastBook;
import io.kestrel.requests.RequestRecord;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "book", description = "Print an instrument's price levels as CSV: bids and then asks, best first.")
public final class BookCommand extends ClusterCommand {
    @Parameters(paramLabel = "SYMBOL", description = "As 'kestrel instruments' lists it.")
    private String symbol;

    @Option(names = "--depth", paramLabel = "N", description = "The most levels of each side. Default: all.")
    private int depth = Integer.MAX_VALUE;

    @Option(names = "--indicative", description = "Print what would trade if its auction ended now, instead.")
    private boolean indicative;

    @Option(
            names = "--at",
            paramLabel = "TIME",
            converter = TimeArgument.class,
            description = "Rebuild the book of a past time from the record of requests.")
    private @Nullable Long atMs;

    @Override
    public void run(Cluster cluster) throws IOException {
        if (depth < 1) {
            throw new IllegalArgumentException("--depth must be at least 1");
        }
        if (atMs != null && (indicative || atMs >= System.currentTimeMillis())) {
            throw new IllegalArgumentException(
                    indicative ? "--indicative is only for the present book" : "--at must be in the past");
        }
        Instrument instrument = cluster.venue().instruments().stream()
                .map(OmsReply.Listing::instrument)
                .filter(one -> one.symbol().equals(symbol))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("no instrument has the symbol " + symbol));
        Listed listed = Listed.of(instrument);

        try (Output out = new Output()) {
            if (indicative) {
                Uncrossing uncrossing = present(cluster, instrument).indicative();
                out.row("price", "quantity");
                if (uncrossing.lots() != 0) {
                    out.row(listed.price(uncrossing.price()), listed.quantity(uncrossing.lots()));
                }
                return;
            }
            if (atMs == null) {
                print(listed, present(cluster, instrument)::levels, out);
            } else {
                PastBook book = pastOfSymbol(cluster, instrument, atMs);
                print(Listed.of(book.instrument()), book::levels, out);
            }
        }
    }

    private void print(Listed listed, Function<Boolean, NavigableMap<Long, BigInteger>> levels, Output out) {
        out.row("side", "price", "quantity");
        for (boolean buy : new boolean[] {true, false}) {
            levels.apply(buy).entrySet().stream()
                    .limit(depth)
                    .forEach(level -> out.row(
                            buy ? "buy" : "sell", listed.price(level.getKey()), listed.quantity(level.getValue())));
        }
    }

    private static Book present(Cluster cluster, Instrument instrument) {
        return cluster.connections()
                .book(cluster.config().members("matching-" + instrument.matchingGroup()), instrument);
    }

    /** An empty book may be that of a successor that was not yet listed. */
    private static PastBook pastOfSymbol(Cluster cluster, Instrument holder, long timeMs) throws IOException {
        PastBook book = past(cluster, holder, timeMs);
        if (!isEmpty(book) || isRenamed(holder)) {
            return book;
        }
        List<String> others = new ArrayList<>();
        for (Instrument former : mayHaveHadTheSymbol(cluster, holder)) {
            if (!isEmpty(past(cluster, former, timeMs))) {
                others.add(former.symbol());
            }
        }
        if (!others.isEmpty()) {
            throw new IllegalArgumentException("today's " + holder.symbol()
                    + " had no orders at that time, but the symbol may then" + " have belonged to what is now "
                    + String.join(" or ", others) + "; ask for that book by that name");
        }
        return ofLostHolder(cluster, holder.symbol(), timeMs).orElse(book);
    }

    /** A listing that a restore has lost has no name today, so its book is given under the symbol that it had. */
    private static Optional<PastBook> ofLostHolder(Cluster cluster, String symbol, long timeMs) throws IOException {
        for (Instrument then : listingsIfAnyAreLost(cluster)
                .map(past -> past.holdersOf(symbol, past.generationAt(timeMs)))
                .orElse(List.of())) {
            PastBook book = underItsNumber(cluster, then, timeMs);
            if (!isEmpty(book)) {
                return Optional.of(book);
            }
        }
        return Optional.empty();
    }

    /** The renamed instruments, less those whose symbol is known to have gone to another. Before rules 5 that was not recorded. */
    private static List<Instrument> mayHaveHadTheSymbol(Cluster cluster, Instrument holder) {
        List<OmsReply.Instruments> pages =
                Venue.pagesOf(cluster.venue().groups().get(0));
        Map<Integer, Integer> formerHolders = pages.stream()
                .flatMap(page -> page.moves().stream())
                .collect(Collectors.toMap(OmsReply.SymbolMove::to, OmsReply.SymbolMove::from));
        List<Instrument> all = pages.stream()
                .flatMap(page -> page.listings().stream())
                .map(OmsReply.Listing::instrument)
                .toList();
        Set<Integer> unrelated = all.stream()
                .filter(one -> one.id() != holder.id() && !isRenamed(one))
                .flatMap(one -> Stream.iterate(one.id(), id -> id != 0, id -> formerHolders.getOrDefault(id, 0)))
                .collect(Collectors.toSet());
        return all.stream()
                .filter(one -> isRenamed(one) && !unrelated.contains(one.id()))
                .toList();
    }

    private static boolean isRenamed(Instrument instrument) {
        return instrument.symbol().equals("RETIRED." + instrument.id());
    }

    private static boolean isEmpty(PastBook book) {
        return book.levels(true).isEmpty() && book.levels(false).isEmpty();
    }

    /** The orders under its number may have been those of a listing that a restore has lost. */
    private static PastBook past(Cluster cluster, Instrument instrument, long timeMs) throws IOException {
        PastBook book = underItsNumber(cluster, instrument, timeMs);
        boolean isItsOwn = isEmpty(book)
                || listingsIfAnyAreLost(cluster)
                        .map(past -> past.isSameIn(past.generationAt(timeMs), instrument))
                        .orElse(true);
        return isItsOwn ? book : new PastBook(instrument, timeMs);
    }

    private static PastBook underItsNumber(Cluster cluster, Instrument instrument, long timeMs) throws IOException {
        new LoggedGroups(cluster).requireInFile();
        var book = new PastBook(instrument, timeMs);
        for (int group = 1; group <= cluster.config().groups("oms"); group++) {
            var recorded = new RecordedRequests(cluster, group);
            var record = new RequestRecord(recorded.copies());
            book.add(
                    record,
                    () -> RequestCommands.awaitResults(recorded, record, timeMs),
                    recorded::lostNothingAt,
                    generation -> recorded.keptResultsOf(book, generation));
        }
        return book;
    }

    private static Optional<PastListings> listingsIfAnyAreLost(Cluster cluster) throws IOException {
        if (Generations.of(cluster.venue().groups().get(0).venue().lastReportId()) == 1) {
            return Optional.empty();
        }
        try (LedgerRecord record = new LedgerRecord(cluster)) {
            return Optional.of(PastListings.read(
                    record, record.daybooks(), cluster.config().groups("oms")));
        }
    }
}
