package io.kestrel.cli.venue;

import io.kestrel.cli.common.ClusterCommand;
import io.kestrel.cli.common.Output;
import io.kestrel.client.OmsClient;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.Venue;
import io.kestrel.protocol.Asset;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands that move and show accounts' funds and orders. */
public final class FundsCommands {
    private FundsCommands() {}

    @Command(
            name = "report-transfers",
            description =
                    "Send traders a report of each deposit and withdrawal. Java clients of 0.4.0 cannot read one.")
    public static final class ReportTransfers extends ClusterCommand {
        @Option(names = "--off", description = "Send no more.")
        private boolean off;

        @Override
        public void run(Cluster cluster) throws IOException {
            cluster.venue().changeEverywhere(new OmsChange.ReportTransfers(!off));
            System.out.println("transfers are " + (off ? "not " : "") + "reported");
        }
    }

    abstract static class Transfer extends ClusterCommand {
        @Option(names = "--account", paramLabel = "A", required = true)
        private int account;

        @Option(names = "--asset", paramLabel = "N", required = true, description = "Its number, as in kestrel assets.")
        private int asset;

        @Option(
                names = "--amount",
                paramLabel = "N",
                required = true,
                description = "A count of the asset's units, above 0: 150 is 1.50 with two decimals.")
        private long amount;

        @Option(
                names = "--id",
                paramLabel = "TEXT",
                required = true,
                description = "Your reference. The same one is applied once, however often it is sent. "
                        + "One that begins with the Unix milliseconds at which you made it, such as "
                        + "@1799390000000-wire-17, is not mistaken for one of many millions of old ones.")
        private String id;

        void move(Cluster cluster, int sign) {
            if (amount < 1) {
                throw new IllegalArgumentException("--amount must be above 0, not " + amount);
            }
            var movement = new OmsChange.Movement(account, asset, sign * amount);
            boolean repeated = cluster.venue()
                    .transfer(new OmsChange.Transfer(id, List.of(movement)))
                    .repeated();
            System.out.println(repeated ? "already done" : "done");
        }
    }

    @Command(name = "deposit", description = "Add funds to an account.")
    public static final class Deposit extends Transfer {
        @Override
        public void run(Cluster cluster) {
            move(cluster, 1);
        }
    }

    @Command(name = "withdraw", description = "Take available funds out of an account.")
    public static final class Withdraw extends Transfer {
        @Override
        public void run(Cluster cluster) {
            move(cluster, -1);
        }
    }

    @Command(name = "balances", description = "Print balances as CSV.")
    public static final class Balances extends ClusterCommand {
        @Option(names = "--account", paramLabel = "A", description = "Default: all.")
        private @Nullable Integer account;

        @Override
        public void run(Cluster cluster) throws IOException {
            Venue venue = cluster.venue();
            List<OmsClient> groups = account == null ? venue.groups() : List.of(venue.holderOf(account));
            OmsCall.GetBalances range = account == null ? OmsCall.GetBalances.all() : OmsCall.GetBalances.of(account);
            Map<Integer, Asset> assets =
                    groups.get(0).assets().stream().collect(Collectors.toMap(Asset::id, asset -> asset));
            try (Output out = new Output()) {
                out.row(
                        "account",
                        "asset",
                        "available",
                        "frozen",
                        "symbol",
                        "decimals",
                        "available_amount",
                        "frozen_amount");
                for (OmsClient group : groups) {
                    group.balances(range, held -> print(held, assets.get(held.asset()), out));
                }
            }
        }

        /** Asset 0 can be deposited before it has a unit. */
        private static void print(OmsReply.Balance held, @Nullable Asset asset, Output out) {
            if (asset == null) {
                out.row(held.account(), held.asset(), held.available(), held.frozen(), "", "", "", "");
            } else {
                out.row(
                        held.account(),
                        held.asset(),
                        held.available(),
                        held.frozen(),
                        asset.symbol(),
                        asset.decimals(),
                        asset.amount(held.available()),
                        asset.amount(held.frozen()));
            }
        }
    }

    @Command(name = "orders", description = "Print an account's open orders as CSV.")
    public static final class Orders extends ClusterCommand {
        @Option(names = "--account", paramLabel = "A", required = true)
        private int account;

        @Override
        public void run(Cluster cluster) throws IOException {
            OmsClient group = cluster.venue().holderOf(account);
            try (Output out = new Output()) {
                out.row(
                        "account",
                        "request",
                        "instrument",
                        "side",
                        "price",
                        "open",
                        "filled",
                        "type",
                        "stop_price",
                        "stop",
                        "cash");
                long afterRequest = 0;
                for (boolean more = true; more; ) {
                    var page = group.query(new OmsCall.GetOpenOrders(account, afterRequest), OmsReply.OpenOrders.class);
                    for (OmsReply.Order order : page.orders()) {
                        out.row(
                                account,
                                order.request(),
                                order.instrument(),
                                order.buy() ? "buy" : "sell",
                                unlessZero(order.price()),
                                order.open(),
                                order.filled(),
                                order.type(),
                                unlessZero(order.stopPrice()),
                                order.isStop() ? order.stop().label() : "",
                                unlessZero(order.cash()));
                        afterRequest = order.request();
                    }
                    more = page.more();
                }
            }
        }

        private static Object unlessZero(long number) {
            return number == 0 ? "" : number;
        }
    }
}
