package io.kestrel.cli;

import io.kestrel.config.NodeConfig;
import io.kestrel.fix.FixServer;
import io.kestrel.gateway.Gateway;
import io.kestrel.gateway.text.TextServer;
import io.kestrel.operations.Secrets;
import io.kestrel.platform.Address;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.Tls;
import io.kestrel.websocket.WebSocketServer;
import java.io.IOException;

/** A gateway's FIX and WebSocket ports. */
final class TextPorts {
    private TextPorts() {}

    /** Opens those that the node has. Call it on the gateway's loop. */
    static Gateway open(Gateway gateway, EventLoop loop, NodeConfig node, Secrets secrets) throws IOException {
        Tls tls = secrets.nodeTls(node);
        TextServer server = new TextServer(loop, secrets.keys(), gateway.sessions());
        String host = node.address().host();
        if (node.ports().fix() != 0) {
            FixServer.listen(server, new Address(host, node.ports().fix()), tls);
        }
        if (node.ports().webSocket() != 0) {
            WebSocketServer.listen(server, new Address(host, node.ports().webSocket()), tls);
        }
        return gateway;
    }
}
