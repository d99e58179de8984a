package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Trader;
import io.kestrel.client.TraderListener;
import io.kestrel.client.TraderOptions;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.Layout;
import io.kestrel.platform.Address;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.TimeInForce;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A small cluster with funded accounts and an instrument with decimals, for the tests of the ways in. */
final class AccessCluster implements AutoCloseable {
    /** Its tick is 0.05 and its lot 0.1. */
    static final int DECIMAL = 5;

    /** The asset that it is quoted in, whose unit is 0.005. */
    static final int DOLLARS = 100;

    static final long FUNDS = 1_000_000_000;

    final TestCluster processes;
    final Cluster cluster;

    AccessCluster(Path dir) throws IOException {
        this(dir, new Layout());
    }

    AccessCluster(Path dir, Layout layout) throws IOException {
        this(dir, layout, 2);
    }

    AccessCluster(Path dir, Layout layout, int gateways) throws IOException {
        processes = new TestCluster(dir);
        cluster = Cluster.create(
                dir, layout.port(processes.port()).instruments(4).accounts(20).gateways(gateways));
        cluster.up();
        cluster.venue().list(new Instrument(DECIMAL, "DEC/USD", "0.05", "0.1", 1, DECIMAL, DOLLARS));
        List<OmsChange.Movement> deposits = new ArrayList<>();
        for (int account = 1; account <= cluster.config().accounts(); account++) {
            for (int asset = 0; asset <= DECIMAL; asset++) {
                deposits.add(new OmsChange.Movement(account, asset, FUNDS));
            }
            deposits.add(new OmsChange.Movement(account, DOLLARS, FUNDS));
        }
        cluster.venue().holderOf(1).change(new OmsChange.Transfer("funds", deposits));
    }

    List<Address> gateways() {
        return cluster.config().gatewayAddresses();
    }

    Trader trader(int account) {
        return trader(account, TraderOptions.DEFAULT.withoutDeadline(), new TraderListener() {});
    }

    Trader trader(int account, TraderOptions options, TraderListener listener) {
        return Trader.connect(
                gateways(), cluster.tradeKey(account), cluster.secrets().clientTls(), options, listener);
    }

    /** Has an account send orders that trade with nothing, and waits for their answers. */
    void churn(int account, int thousands) {
        try (Trader trader = trader(account)) {
            for (int sent = 0; sent < thousands; sent += 10) {
                IntStream.range(0, 10_000)
                        .mapToObj(i -> trader.buy(2, 1, 1, TimeInForce.IOC))
                        .toList()
                        .forEach(CompletableFuture::join);
            }
        }
    }

    OmsReply.OpenOrders orders(int account) {
        return cluster.venue()
                .holderOf(account)
                .query(new OmsCall.GetOpenOrders(account, 0), OmsReply.OpenOrders.class);
    }

    void awaitNoOrders(int account) throws IOException {
        assertThat(Await.until(
                        TestCluster.PATIENCE, () -> orders(account).orders().isEmpty()))
                .isTrue();
    }

    void revoke(int account) {
        cluster.venue()
                .holderOf(account)
                .change(new OmsChange.Revoke(cluster.tradeKey(account).identity()));
    }

    /** Kills the nodes, and returns once they are back. */
    void restart(String... nodes) throws IOException {
        for (String node : nodes) {
            cluster.process(node).kill();
            cluster.process(node).awaitExit();
        }
        cluster.up();
    }

    @Override
    public void close() throws IOException {
        cluster.close();
        processes.close();
    }
}
