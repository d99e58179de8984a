package io.kestrel.client;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Position;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** A {@link NodeConnection} for any thread. It connects again when a request finds the connection closed. */
public final class NodeClient {
    private final Connections connections;
    private final Member node;
    private @Nullable NodeConnection connection;
    private volatile NodeClient statusSource = this;

    NodeClient(Connections connections, Member node) {
        this.connections = connections;
        this.node = node;
    }

    /** From now on the status is asked for through another client, whose key the node takes even when it has no leader. */
    public NodeClient askingStatusThrough(NodeClient other) {
        statusSource = other;
        return this;
    }

    public NodeStatus status(Duration timeout) {
        return Waiting.forResult(statusAsync(timeout));
    }

    /** For asking many nodes at once. See {@link Waiting#forResult}. */
    public CompletableFuture<NodeStatus> statusAsync(Duration timeout) {
        return statusSource.ask(open -> open.status(timeout));
    }

    /** See {@link NodeConnection#control}. */
    public DirectBuffer control(LongFunction<NodeMessage.Control> request, Duration timeout) {
        return Waiting.forResult(controlAsync(request, timeout));
    }

    public CompletableFuture<DirectBuffer> controlAsync(LongFunction<NodeMessage.Control> request, Duration timeout) {
        return ask(open -> open.control(request, timeout));
    }

    /** See {@link NodeConnection#query}. */
    public DirectBuffer query(DirectBuffer body, Duration timeout) {
        return Waiting.forResult(queryAsync(body, timeout));
    }

    public CompletableFuture<DirectBuffer> queryAsync(DirectBuffer body, Duration timeout) {
        return ask(open -> open.query(body, timeout));
    }

    /** See {@link NodeConnection#read}. The sink runs on the connections' thread, so it must make no blocking call on them. */
    public Position read(String stream, long afterId, long lastId, Duration timeout, Consumer<Block> sink) {
        return Waiting.forResult(ask(open -> open.read(stream, afterId, lastId, timeout, sink)));
    }

    void poll(long nowNs) {
        if (connection != null) {
            connection.poll(nowNs);
        }
    }

    private <T> CompletableFuture<T> ask(Function<NodeConnection, CompletableFuture<T>> request) {
        return connections.onLoop(platform -> {
            if (connection == null || connection.isClosed()) {
                connection = new NodeConnection(platform, node, connections.key());
            }
            return request.apply(connection);
        });
    }
}
