package io.kestrel.cli.venue;

import io.kestrel.cli.common.ClusterCommand;
import io.kestrel.cli.common.Output;
import io.kestrel.client.OmsClient;
import io.kestrel.operations.Bounds;
import io.kestrel.operations.Cluster;
import io.kestrel.protocol.Asset;
import io.kestrel.protocol.OmsChange;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands that name and show assets. */
public final class AssetCommands {
    private AssetCommands() {}

    static void requireAsset(String option, int id) {
        Bounds.require(option, id, 0, Asset.MAX_ID);
    }

    @Command(name = "assets", description = "Print the assets and their units, as CSV.")
    public static final class Assets extends ClusterCommand {
        @Override
        public void run(Cluster cluster) throws IOException {
            List<Asset> assets = cluster.venue().assets();
            try (Output out = new Output()) {
                out.row("asset", "symbol", "decimals", "unit");
                assets.forEach(asset -> out.row(asset.id(), asset.symbol(), asset.decimals(), asset.unit()));
            }
        }
    }

    @Command(name = "add-asset", description = "Name an asset, and say what its balances count.")
    public static final class AddAsset extends ClusterCommand {
        @Option(names = "--asset", paramLabel = "N", required = true, description = "Its number.")
        private int id;

        @Option(names = "--symbol", paramLabel = "TEXT", required = true, description = "Such as USD.")
        private String symbol;

        @Option(
                names = "--decimals",
                paramLabel = "K",
                description = "Balances, deposits and withdrawals count units of 10^-K.")
        private @Nullable Integer decimals;

        @Option(
                names = "--unit",
                paramLabel = "DECIMAL",
                description = "Instead of --decimals, for an asset whose first listing gave it a unit such as 0.005.")
        private @Nullable String unit;

        @Option(
                names = "--revalue",
                description =
                        "After an upgrade, take the unit of a retired listing. This changes what balances are worth.")
        private boolean revalue;

        @Override
        public void run(Cluster cluster) {
            requireAsset("--asset", id);
            Asset asset = asset();
            cluster.venue().name(new OmsChange.AddAsset(asset, revalue));
            System.out.println("asset " + id + " is " + symbol + ", and counts units of " + asset.unit());
            List<OmsClient> groups = cluster.venue().groups();
            System.out.println((groups.size() == 1 ? "all accounts" : "each order-management group's accounts")
                    + " can be given at most "
                    + asset.amount(groups.get(0).venue().supplyCap()) + " " + symbol + " in all");
        }

        private Asset asset() {
            if (unit != null && decimals == null) {
                return new Asset(id, symbol, unit);
            }
            if (unit != null || decimals == null) {
                throw new IllegalArgumentException("give either --decimals or --unit");
            }
            Bounds.require("--decimals", decimals, 0, Asset.MAX_DECIMALS);
            return Asset.named(id, symbol, decimals);
        }
    }
}
