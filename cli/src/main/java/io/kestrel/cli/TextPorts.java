package io.kestrel.cli;

import io.kestrel.config.NodeConfig;
import io.kestrel.fix.FixServer;
import io.kestrel.gateway.session.Sessions;
import io.kestrel.gateway.text.TextServer;
import io.kestrel.monitoring.Probes;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.FileWatch;
import io.kestrel.platform.Address;
import io.kestrel.platform.Key;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.Tls;
import io.kestrel.websocket.MarketData;
import io.kestrel.websocket.WebSocketServer;

/** A gateway's FIX and WebSocket ports. They have a loop to themselves, so that parsing delays no binary trader. */
final class TextPorts {
    private TextPorts() {}

    /** Opens those that the node has. */
    static void open(EventLoop first, Cluster cluster, NodeConfig node, Key nodeKey, Probes probes, FileWatch watch) {
        if (node.ports().fix() == 0 && node.ports().webSocket() == 0) {
            return;
        }
        EventLoop loop = first.sibling(node.name() + ".text");
        loop.call(() -> {
            Tls tls = cluster.secrets().nodeTls(node);
            Sessions sessions = new Sessions(loop, cluster.config(), nodeKey);
            loop.add(sessions::poll);
            watch.onGrowth(loop, sessions::onGrowth);
            probes.add(loop, sessions::measure);
            MarketData market = new MarketData(loop, cluster.config(), nodeKey);
            loop.add(market::poll);
            watch.onGrowth(loop, market::onGrowth);
            TextServer server = new TextServer(loop, cluster.secrets().keys(), sessions);
            String host = node.address().host();
            if (node.ports().fix() != 0) {
                FixServer.listen(server, new Address(host, node.ports().fix()), tls);
            }
            if (node.ports().webSocket() != 0) {
                WebSocketServer.listen(
                        server, market, new Address(host, node.ports().webSocket()), tls);
            }
            return server;
        });
    }
}
