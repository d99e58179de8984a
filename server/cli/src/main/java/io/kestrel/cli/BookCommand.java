package io.kestrel.cli;

import io.kestrel.client.Book;
import io.kestrel.gateway.session.Listed;
import io.kestrel.operations.Cluster;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Uncrossing;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "book", description = "Print an instrument's price levels as CSV: bids and then asks, best first.")
final class BookCommand extends ClusterCommand {
    @Parameters(paramLabel = "SYMBOL", description = "As 'kestrel instruments' lists it.")
    private String symbol;

    @Option(names = "--depth", paramLabel = "N", description = "The most levels of each side. Default: all.")
    private int depth = Integer.MAX_VALUE;

    @Option(names = "--indicative", description = "Print what would trade if its auction ended now, instead.")
    private boolean indicative;

    @Override
    void run(Cluster cluster) throws IOException {
        if (depth < 1) {
            throw new IllegalArgumentException("--depth must be at least 1");
        }
        Instrument instrument = cluster.venue().instruments().stream()
                .map(OmsReply.Listing::instrument)
                .filter(one -> one.symbol().equals(symbol))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("no instrument has the symbol " + symbol));
        Listed listed = Listed.of(instrument);
        Book book = cluster.connections()
                .book(cluster.config().members("matching-" + instrument.matchingGroup()), instrument);
        try (Output out = new Output()) {
            if (indicative) {
                Uncrossing uncrossing = book.indicative();
                out.row("price", "quantity");
                if (uncrossing.lots() != 0) {
                    out.row(listed.price(uncrossing.price()), listed.quantity(uncrossing.lots()));
                }
                return;
            }
            out.row("side", "price", "quantity");
            for (boolean buy : new boolean[] {true, false}) {
                book.levels(buy).entrySet().stream()
                        .limit(depth)
                        .forEach(level -> out.row(
                                buy ? "buy" : "sell", listed.price(level.getKey()), listed.quantity(level.getValue())));
            }
        }
    }
}
