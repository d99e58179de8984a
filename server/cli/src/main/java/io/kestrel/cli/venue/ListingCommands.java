package io.kestrel.cli.venue;

import io.kestrel.cli.common.ClusterCommand;
import io.kestrel.cli.common.Output;
import io.kestrel.client.OmsClient;
import io.kestrel.operations.Bounds;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.Venue;
import io.kestrel.operations.setup.Setup;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Sizes;
import io.kestrel.protocol.TradingState;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands that add and show instruments and accounts. */
public final class ListingCommands {
    private ListingCommands() {}

    @Command(name = "instruments", description = "Print the instruments and what each now takes, as CSV.")
    public static final class Instruments extends ClusterCommand {
        @Override
        public void run(Cluster cluster) throws IOException {
            List<OmsReply.Listing> listings = cluster.venue().instruments();
            TradingState venue = cluster.venue().groups().get(0).venue().state();
            try (Output out = new Output()) {
                out.row(
                        "instrument",
                        "symbol",
                        "tick",
                        "lot",
                        "matching_group",
                        "state",
                        "venue_state",
                        "pressure",
                        "base",
                        "quote",
                        "base_units",
                        "quote_units",
                        "retired",
                        "phase",
                        "band_bps",
                        "min_quantity",
                        "max_quantity",
                        "min_value",
                        "max_value");
                for (OmsReply.Listing listing : listings) {
                    Instrument listed = listing.instrument();
                    Sizes sizes = listing.rules().sizes();
                    BigDecimal lot = new BigDecimal(listed.lot());
                    BigDecimal unit = MarketCommands.quoteUnit(listing);
                    out.row(
                            listed.id(),
                            listed.symbol(),
                            listed.tick(),
                            listed.lot(),
                            listed.matchingGroup(),
                            listing.ownState(),
                            venue,
                            listing.pressure(),
                            listed.base(),
                            listed.quote(),
                            listing.terms().baseUnits(),
                            listing.terms().quoteUnits(),
                            listing.terms().retired(),
                            listing.rules().phase(),
                            listing.rules().bandBps(),
                            size(sizes.minLots(), lot),
                            size(sizes.maxLots(), lot),
                            size(sizes.minValue(), unit),
                            size(sizes.maxValue(), unit));
                }
            }
        }

        private static String size(long count, BigDecimal unit) {
            return count == 0 ? "0" : unit.multiply(BigDecimal.valueOf(count)).toPlainString();
        }
    }

    @Command(name = "add-instrument", description = "List an instrument for trading.")
    public static final class AddInstrument extends ClusterCommand {
        @Option(names = "--instrument", paramLabel = "I", required = true, description = "An unused ID.")
        private int id;

        @Option(names = "--base", paramLabel = "N", description = "The asset that is bought and sold. Default: I.")
        private @Nullable Integer base;

        @Option(names = "--quote", paramLabel = "N", description = "The asset that prices are in. Default: 0.")
        private int quote;

        @Option(names = "--symbol", paramLabel = "TEXT", required = true)
        private String symbol;

        @Option(names = "--tick", paramLabel = "DECIMAL", description = "The price of one tick. Default: 1.")
        private String tick = "1";

        @Option(names = "--lot", paramLabel = "DECIMAL", description = "The size of one lot. Default: 1.")
        private String lot = "1";

        @Option(names = "--matching-group", paramLabel = "N", description = "Default: the groups take turns, by ID.")
        private @Nullable Integer matchingGroup;

        @Option(names = "--closed", description = "List it halted, until auction, post-only or resume.")
        private boolean closed;

        @Override
        public void run(Cluster cluster) throws IOException {
            Bounds.require("--instrument", id, 1, Instrument.MAX_ID);
            int baseAsset = base == null ? id : base;
            AssetCommands.requireAsset("--base", baseAsset);
            AssetCommands.requireAsset("--quote", quote);
            if (baseAsset == quote) {
                throw new IllegalArgumentException("--base and --quote must differ, but both are " + quote);
            }
            Venue venue = cluster.venue();
            int group = matchingGroup == null ? venue.usualMatchingGroup(id) : matchingGroup;
            // Results that no consumer is registered for could be trimmed before they release any funds.
            // That was seen to for the group's first instrument, so a later one needs no bus.
            if (venue.instruments().stream()
                    .noneMatch(listing -> listing.instrument().matchingGroup() == group)) {
                Setup.registerConsumers(cluster);
            }
            venue.list(new Instrument(id, symbol, tick, lot, group, baseAsset, quote), closed);
            System.out.println("instrument " + id + " is listed on matching-" + group);
        }
    }

    @Command(name = "accounts", description = "Print the accounts, with their counters and limits, as CSV.")
    public static final class Accounts extends ClusterCommand {
        @Override
        public void run(Cluster cluster) throws IOException {
            List<OmsClient> groups = cluster.venue().groups();
            try (Output out = new Output()) {
                out.row(
                        "account",
                        "oms_group",
                        "last_request",
                        "open_orders",
                        "stopped",
                        "orders_per_second",
                        "open_orders_limit");
                for (int i = 0; i < groups.size(); i++) {
                    print(groups.get(i), i + 1, out);
                }
            }
        }

        private static void print(OmsClient group, int number, Output out) {
            OmsReply.Venue venue = group.venue();
            BitSet unused = new BitSet();
            venue.accounts().forEach(range -> Venue.accountsIn(range).forEach(unused::set));
            int afterAccount = 0;
            for (boolean more = true; more; ) {
                OmsReply.Accounts page = group.query(new OmsCall.GetAccounts(afterAccount), OmsReply.Accounts.class);
                for (OmsReply.Account held : page.accounts()) {
                    out.row(
                            held.account(),
                            number,
                            held.lastRequest(),
                            held.openOrders(),
                            held.stopped(),
                            held.ordersPerSecond(),
                            held.openOrdersLimit());
                    afterAccount = held.account();
                    unused.clear(afterAccount);
                }
                more = page.more();
            }
            unused.stream()
                    .forEach(account ->
                            out.row(account, number, 0, 0, false, venue.ordersPerSecond(), venue.openOrdersLimit()));
        }
    }

    @Command(name = "add-accounts", description = "Add the accounts in a range that do not exist yet.")
    public static final class AddAccounts extends ClusterCommand {
        @Option(names = "--from", paramLabel = "A", required = true)
        private int first;

        @Option(names = "--to", paramLabel = "B", required = true)
        private int last;

        @Option(names = "--oms-group", paramLabel = "N", description = "Default: the groups take turns, by account.")
        private int omsGroup;

        @Override
        public void run(Cluster cluster) {
            System.out.println("added " + cluster.venue().addAccounts(first, last, omsGroup) + " accounts");
        }
    }
}
