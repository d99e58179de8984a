package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Trader;
import io.kestrel.client.TraderListener;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.platform.Address;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A small cluster with funded accounts and an instrument with decimals, for the tests of the ways in. */
final class AccessCluster implements AutoCloseable {
    /** Its tick is 0.05 and its lot 0.1. */
    static final int DECIMAL = 5;

    static final long FUNDS = 1_000_000_000;

    final TestCluster processes;
    final Cluster cluster;

    AccessCluster(Path dir) throws IOException {
        processes = new TestCluster(dir).up("");
        cluster = processes.open();
        cluster.venue().list(new Instrument(DECIMAL, "DEC/USD", "0.05", "0.1", 1));
        List<OmsChange.Movement> deposits = new ArrayList<>();
        for (int account = 1; account <= cluster.config().accounts(); account++) {
            for (int asset = 0; asset <= DECIMAL; asset++) {
                deposits.add(new OmsChange.Movement(account, asset, FUNDS));
            }
        }
        cluster.venue().holderOf(1).change(new OmsChange.Transfer("funds", deposits));
    }

    List<Address> gateways() {
        return cluster.config().members(NodeConfig.GATEWAY).stream()
                .map(Member::address)
                .toList();
    }

    Trader trader(int account) {
        return Trader.connect(gateways(), cluster.tradeKey(account), new TraderListener() {});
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
