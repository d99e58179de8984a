package io.kestrel.cli.venue;

import io.kestrel.cli.common.ClusterCommand;
import io.kestrel.gateway.session.listing.Listed;
import io.kestrel.operations.Bounds;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.venue.LastPrices;
import io.kestrel.protocol.Band;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Phase;
import io.kestrel.protocol.Sizes;
import io.kestrel.protocol.TradingState;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands that set how one instrument trades. */
public final class MarketCommands {
    private MarketCommands() {}

    abstract static class OfInstrument extends ClusterCommand {
        @Option(names = "--instrument", paramLabel = "I", required = true)
        int instrument;

        /** Returns what to say of the instrument. */
        abstract String change(Cluster cluster, OmsReply.Listing listing) throws IOException;

        @Override
        public final void run(Cluster cluster) throws IOException {
            if (instrument < 1) {
                throw new IllegalArgumentException("instruments count from 1");
            }
            System.out.println("instrument " + instrument + " "
                    + change(cluster, cluster.venue().groups().get(0).listing(instrument)));
        }
    }

    @Command(name = "bands", description = "Keep an instrument's orders and trades near its last trade.")
    public static final class Bands extends OfInstrument {
        @Option(
                names = "--bps",
                paramLabel = "N",
                required = true,
                description = "How far each way, in hundredths of a percent. 0 is no band.")
        private int bps;

        @Option(
                names = "--reference",
                paramLabel = "PRICE",
                description = "Stands for the last trade until the next. Default: no change.")
        private @Nullable String reference;

        @Override
        String change(Cluster cluster, OmsReply.Listing listing) throws IOException {
            Bounds.require("--bps", bps, 0, Band.MOST_BPS);
            long ticks = count(
                    "--reference",
                    reference,
                    new BigDecimal(listing.instrument().tick()));
            if (bps != 0 && ticks == 0) {
                new LastPrices(cluster).seedFor(listing.instrument());
            }
            cluster.venue().changeEverywhere(new OmsChange.SetBand(instrument, bps, ticks));
            return bps == 0
                    ? "has no band"
                    : "has a band of " + bps + " bps around " + (ticks == 0 ? "its last trade" : reference);
        }
    }

    @Command(
            name = "sizes",
            description =
                    "Set the least and greatest size of an instrument's new orders. What is left out has no limit.")
    public static final class SetSizes extends OfInstrument {
        @Option(names = "--min-quantity", paramLabel = "DECIMAL")
        private @Nullable String minQuantity;

        @Option(names = "--max-quantity", paramLabel = "DECIMAL")
        private @Nullable String maxQuantity;

        @Option(
                names = "--min-value",
                paramLabel = "DECIMAL",
                description = "Price times quantity, in the quote asset.")
        private @Nullable String minValue;

        @Option(names = "--max-value", paramLabel = "DECIMAL")
        private @Nullable String maxValue;

        @Override
        String change(Cluster cluster, OmsReply.Listing listing) {
            BigDecimal lot = new BigDecimal(listing.instrument().lot());
            BigDecimal unit = quoteUnit(listing);
            Sizes sizes = new Sizes(
                    count("--min-quantity", minQuantity, lot),
                    count("--max-quantity", maxQuantity, lot),
                    count("--min-value", minValue, unit),
                    count("--max-value", maxValue, unit));
            if (!sizes.objection().isEmpty()) {
                throw new IllegalArgumentException(sizes.objection());
            }
            cluster.venue().changeEverywhere(new OmsChange.SetSizes(instrument, sizes));
            return sizes.equals(Sizes.ANY) ? "takes orders of any size" : "has its sizes set";
        }
    }

    @Command(name = "auction", description = "Collect orders without trading, until resume trades them at one price.")
    public static final class Auction extends OfInstrument {
        @Override
        String change(Cluster cluster, OmsReply.Listing listing) {
            cluster.venue().open(instrument, Phase.AUCTION);
            return "is in an auction";
        }
    }

    @Command(name = "post-only", description = "Cancel every new order that would trade, until resume.")
    public static final class PostOnly extends OfInstrument {
        @Override
        String change(Cluster cluster, OmsReply.Listing listing) {
            if (listing.rules().phase() == Phase.AUCTION) {
                throw new IllegalArgumentException("instrument " + instrument + " is in an auction; resume ends it");
            }
            cluster.venue().open(instrument, Phase.POST_ONLY);
            return "is post-only";
        }
    }

    @Command(name = "cancel-book", description = "Cancel every account's orders in an instrument.")
    public static final class CancelBook extends OfInstrument {
        @Override
        String change(Cluster cluster, OmsReply.Listing listing) {
            cluster.venue().changeEverywhere(new OmsChange.ClearBook(instrument));
            return "had its orders cancelled";
        }
    }

    @Command(
            name = "delist",
            description = "End an instrument for good, and cancel its orders. Its symbol becomes free.")
    public static final class Delist extends OfInstrument {
        @Override
        String change(Cluster cluster, OmsReply.Listing listing) {
            cluster.venue().changeEverywhere(new OmsChange.Delist(instrument));
            return "is delisted";
        }
    }

    @Command(
            name = "change-tick",
            description = "Give a symbol another tick or lot. Its orders are cancelled, and it gets a new number.")
    public static final class ChangeTick extends OfInstrument {
        @Option(names = "--tick", paramLabel = "DECIMAL", required = true)
        private String tick;

        @Option(names = "--lot", paramLabel = "DECIMAL", description = "Default: no change.")
        private @Nullable String lot;

        @Override
        String change(Cluster cluster, OmsReply.Listing listing) throws IOException {
            new LastPrices(cluster).seedFor(listing.instrument());
            OmsReply.Listing next = cluster.venue()
                    .relist(instrument, tick, lot == null ? listing.instrument().lot() : lot);
            return "is delisted, and " + next.instrument().symbol() + " is instrument "
                    + next.instrument().id() + (next.ownState() == TradingState.OPEN ? "" : ", which resume opens");
        }
    }

    /** How much of the quote asset one unit is. */
    static BigDecimal quoteUnit(OmsReply.Listing listing) {
        return new BigDecimal(listing.instrument().tick())
                .multiply(new BigDecimal(listing.instrument().lot()))
                .divide(BigDecimal.valueOf(listing.terms().quoteUnits()), MathContext.DECIMAL128)
                .stripTrailingZeros();
    }

    /** Zero for an option that was left out. */
    private static long count(String option, @Nullable String text, BigDecimal unit) {
        long count = text == null ? 0 : Listed.count(text, unit);
        if (text != null && count == 0) {
            throw new IllegalArgumentException(
                    option + " must be a positive multiple of " + unit.toPlainString() + ", not " + text);
        }
        return count;
    }
}
