package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Connections;
import io.kestrel.client.Message;
import io.kestrel.client.RangeUnavailableException;
import io.kestrel.client.StreamConsumer;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Cluster;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.Tls;
import io.kestrel.protocol.BusCall;
import java.io.IOException;
import java.util.List;

/** A named consumer that reads now and then, and a read key that has been revoked. */
final class Onlookers {
    static final Identity LEAKED = new Identity(Scope.READ, "leaked", 1);

    private static final String STREAM = "changes-1";
    private static final String NAME = "risk";

    private final TestCluster local;
    private long committedId;

    Onlookers(TestCluster local) {
        this.local = local;
    }

    void register() {
        local.ok("register-consumer --stream " + STREAM + " " + NAME);
    }

    void check() throws IOException {
        try (Cluster cluster = local.open();
                var leaked = new Connections(cluster.key(LEAKED), Tls.NONE)) {
            for (NodeConfig node : cluster.config().nodes()) {
                if (node.isReplica()) {
                    assertThatThrownBy(() -> leaked.node(node.member()).status(TestCluster.PATIENCE), node.name())
                            .hasMessageContaining("revoked");
                }
            }
            read(cluster);
        }
    }

    /** A recovery may take its cursor back, or leave it behind with an error, but never moves it on. */
    private void read(Cluster cluster) {
        BusCall.Cursors bus = cluster.bus().call(new BusCall.Describe(STREAM), TestCluster.PATIENCE);
        long id = bus.consumers().stream()
                .filter(cursor -> cursor.consumer().equals(NAME))
                .findFirst()
                .orElseThrow()
                .id();
        assertThat(id).isLessThanOrEqualTo(committedId);
        if (id < bus.trimmed().id()) {
            try (var behind = StreamConsumer.open(cluster.bus(), STREAM, NAME)) {
                assertThatThrownBy(() -> behind.poll(TestCluster.PATIENCE))
                        .isInstanceOf(RangeUnavailableException.class);
            }
            local.ok("skip-consumer --stream " + STREAM + " " + NAME);
            id = bus.trimmed().id();
        }
        try (var consumer = StreamConsumer.open(cluster.bus(), STREAM, NAME)) {
            while (id < bus.tail().id()) {
                List<Message> messages = consumer.poll(TestCluster.PATIENCE);
                assertThat(messages.get(0).prevId()).isEqualTo(id);
                id = messages.get(messages.size() - 1).id();
                consumer.commit(id);
            }
        }
        committedId = id;
    }
}
