package io.kestrel.operations;

import io.kestrel.client.KestrelException;
import io.kestrel.config.NodeConfig;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;

/** Finds out early, and in the operator's terminal, that a node could not listen. */
final class Ports {
    private Ports() {}

    static void requireFree(NodeConfig node) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.bind(
                    new InetSocketAddress(node.address().host(), node.address().port()));
        } catch (IOException refused) {
            throw new KestrelException(
                    node.name() + " cannot listen on " + node.address() + ": " + refused.getMessage());
        }
    }
}
