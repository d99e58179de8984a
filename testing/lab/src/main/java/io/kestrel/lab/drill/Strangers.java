package io.kestrel.lab.drill;

import io.kestrel.client.Trader;
import io.kestrel.client.TraderListener;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Cluster;
import java.io.Closeable;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;

/** Idle sockets without a key, on every node's own port and its HTTP port. */
final class Strangers implements Closeable {
    private static final int SOCKETS_A_PORT = 200;

    private final Cluster cluster;
    private final List<Socket> sockets = new ArrayList<>();

    Strangers(Cluster cluster) {
        this.cluster = cluster;
    }

    void connect() throws IOException {
        for (NodeConfig node : cluster.config().nodes()) {
            for (int i = 0; i < SOCKETS_A_PORT; i++) {
                sockets.add(new Socket(node.address().host(), node.address().port()));
                sockets.add(new Socket(node.address().host(), node.ports().http()));
            }
        }
    }

    /** Throws unless every node says that it is healthy, and an account can log on. */
    void requireOthersServed(int account) throws IOException {
        for (NodeConfig node : cluster.config().nodes()) {
            URI health = URI.create(
                    "http://" + node.address().host() + ":" + node.ports().http() + "/health");
            health.toURL().openStream().close();
        }
        Trader.connect(cluster.config().gatewayAddresses(), cluster.tradeKey(account), new TraderListener() {})
                .close();
    }

    @Override
    public void close() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }
}
