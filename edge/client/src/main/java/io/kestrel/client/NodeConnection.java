package io.kestrel.client;

import io.kestrel.platform.Key;
import io.kestrel.platform.Link;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.OldRelease;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Writer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One connection to one node, whatever its role. Nothing is retried: every request ends by its deadline, if need be
 * with a {@link KestrelException}. Calls are on the platform's loop, which also completes the futures.
 */
public final class NodeConnection {
    private static final int MAX_REQUESTS = 1024;

    /** Loops turn far more often than this, unless their process is starved, paused or still loading classes. */
    private static final long LONGEST_TURN_NS = 50_000_000;

    private final Platform platform;
    private final Member node;
    private final Link link;
    private final Writer out = new Writer();
    private final NavigableMap<Long, Exchange<?>> exchanges = new TreeMap<>();
    private final Queue<Long> statusRequests = new ArrayDeque<>();
    private long lastNumber;
    private boolean open;
    private @Nullable String closedBecause;

    public NodeConnection(Platform platform, Member node, Key key) {
        this.platform = platform;
        this.node = node;
        this.link = platform.network().connect(node.address(), key, new Frames());
    }

    public CompletableFuture<NodeStatus> status(Duration timeout) {
        return start(number -> new NodeMessage.GetStatus(), timeout, (message, exchange) -> {
            if (message instanceof NodeMessage.Status answer) {
                exchange.result.complete(answer.status());
            }
        });
    }

    /** Sends the control message made for a call number, such as {@code NodeMessage.TakeSnapshot::new}. */
    public CompletableFuture<DirectBuffer> control(LongFunction<NodeMessage.Control> request, Duration timeout) {
        return start(request, timeout, NodeConnection::copyReply);
    }

    /** Asks this very node a question, and returns a copy of its reply. */
    public CompletableFuture<DirectBuffer> query(DirectBuffer body, Duration timeout) {
        return start(
                number -> new NodeMessage.Call(number, true, Writer.copyOf(body)), timeout, NodeConnection::copyReply);
    }

    private static void copyReply(NodeMessage message, Exchange<DirectBuffer> exchange) {
        if (message instanceof NodeMessage.Reply reply) {
            exchange.result.complete(Writer.copyOf(reply.body()));
        }
    }

    /**
     * Reads the messages after {@code afterId} through {@code lastId} from this node's buffer. Each block is valid only
     * during its callback. The range is whole only if the future succeeds: a trim during the read ends it with a
     * {@link RangeUnavailableException}.
     *
     * @param timeout the longest wait for the next block
     */
    public CompletableFuture<Position> read(
            String stream, long afterId, long lastId, Duration timeout, Consumer<Block> sink) {
        if (lastId <= afterId) {
            throw new IllegalArgumentException("the range from ID " + (afterId + 1) + " to " + lastId + " is empty");
        }
        return start(
                number -> new NodeMessage.Subscribe(number, stream, afterId, lastId),
                timeout,
                new RangeRead(stream, Chain.after(afterId), lastId, sink));
    }

    public void poll(long nowNs) {
        if (exchanges.isEmpty()) {
            return;
        }
        for (Exchange<?> exchange : List.copyOf(exchanges.values())) {
            // Time in which this client was not listening says nothing about the node.
            exchange.silentNs += Math.min(nowNs - exchange.polledNs, LONGEST_TURN_NS);
            exchange.polledNs = nowNs;
            if (exchange.silentNs > exchange.timeout.toNanos()) {
                exchange.fail("no answer in " + exchange.timeout.toMillis() + " ms");
            }
        }
        if (exchanges.isEmpty()) {
            // The last request timed out. After a partition a new connection works long before this one would.
            close();
        }
    }

    public boolean isClosed() {
        return closedBecause != null;
    }

    public void close() {
        link.close();
        failAll("the connection was closed");
    }

    private <T> CompletableFuture<T> start(
            LongFunction<? extends NodeMessage> request,
            Duration timeout,
            BiConsumer<NodeMessage, Exchange<T>> handler) {
        long number = ++lastNumber;
        Exchange<T> exchange = new Exchange<>(number, request.apply(number), timeout, handler);
        if (closedBecause != null) {
            exchange.fail(closedBecause);
        } else if (exchanges.size() + statusRequests.size() >= MAX_REQUESTS) {
            exchange.fail("too many requests are unanswered");
        } else {
            exchanges.put(number, exchange);
            if (open) {
                exchange.begin();
            }
        }
        return exchange.result;
    }

    private void send(NodeMessage message) {
        link.send(NodeMessage.CODEC.write(message, out.clear()).view());
    }

    private void failAll(String cause) {
        open = false;
        closedBecause = cause;
        List.copyOf(exchanges.values()).forEach(exchange -> exchange.fail(cause));
    }

    private final class Exchange<T> {
        final CompletableFuture<T> result = new CompletableFuture<>();
        final long number;
        final NodeMessage request;
        final Duration timeout;
        final BiConsumer<NodeMessage, Exchange<T>> handler;
        long polledNs = platform.nanoTime();
        long silentNs;

        Exchange(long number, NodeMessage request, Duration timeout, BiConsumer<NodeMessage, Exchange<T>> handler) {
            this.number = number;
            this.request = request;
            this.timeout = timeout;
            this.handler = handler;
        }

        void begin() {
            if (request instanceof NodeMessage.GetStatus) {
                statusRequests.add(number);
            }
            send(request);
        }

        void onMessage(NodeMessage message) {
            if (message instanceof NodeMessage.Rejected rejected) {
                fail(rejected.cause());
                return;
            }
            handler.accept(message, this);
            silentNs = 0;
            if (result.isDone()) {
                end();
            }
        }

        void fail(String cause) {
            end();
            result.completeExceptionally(new KestrelException(node.name() + " at " + node.address() + ": " + cause));
        }

        private void end() {
            if (exchanges.remove(number) != null && request instanceof NodeMessage.Subscribe) {
                send(new NodeMessage.Unsubscribe(number));
            }
        }
    }

    private final class RangeRead implements BiConsumer<NodeMessage, Exchange<Position>> {
        private final String stream;
        private final Chain chain;
        private final long lastId;
        private final Consumer<Block> sink;
        private long bytes;

        RangeRead(String stream, Chain chain, long lastId, Consumer<Block> sink) {
            this.stream = stream;
            this.chain = chain;
            this.lastId = lastId;
            this.sink = sink;
        }

        @Override
        public void accept(NodeMessage message, Exchange<Position> exchange) {
            if (message instanceof NodeMessage.Unavailable absent) {
                exchange.result.completeExceptionally(new RangeUnavailableException(stream, absent));
            } else if (message instanceof NodeMessage.Messages messages) {
                Block block = messages.block();
                Chain.requireIntact(stream, block);
                chain.advance(stream, block)
                        .ifPresentOrElse(exchange.result::completeExceptionally, () -> deliver(block, exchange));
            }
        }

        private void deliver(Block block, Exchange<Position> exchange) {
            try {
                sink.accept(block);
            } catch (RuntimeException e) {
                exchange.result.completeExceptionally(e);
                return;
            }
            bytes += block.messages().capacity();
            send(new NodeMessage.Credit(exchange.number, bytes));
            if (chain.lastId() >= lastId) {
                exchange.result.complete(block.last());
            }
        }
    }

    private final class Frames implements Link.Listener {
        @Override
        public void onOpen(Link opened) {
            open = true;
            exchanges.values().forEach(Exchange::begin);
        }

        @Override
        public void onFrame(Link from, DirectBuffer frame) {
            NodeMessage message = NodeMessage.CODEC.decode(frame);
            Exchange<?> exchange = exchanges.get(numberOf(message));
            if (message instanceof NodeMessage.Status && OldRelease.sent(NodeMessage.CODEC, message, frame)) {
                failAll(OldRelease.refusal(node.name()));
                from.close();
            } else if (exchange != null) {
                exchange.onMessage(message);
            } else if (message instanceof NodeMessage.Rejected rejected
                    && rejected.call() == NodeMessage.Rejected.WHOLE_LINK) {
                failAll(rejected.cause());
            }
        }

        @Override
        public void onClose(Link closed, String cause) {
            failAll(cause);
        }

        private long numberOf(NodeMessage message) {
            if (message instanceof NodeMessage.Status) {
                return Objects.requireNonNullElse(statusRequests.poll(), 0L);
            } else if (message instanceof NodeMessage.Reply reply) {
                return reply.call();
            } else if (message instanceof NodeMessage.Rejected rejected) {
                return rejected.call();
            } else if (message instanceof NodeMessage.Messages messages) {
                return messages.subscription();
            }
            return message instanceof NodeMessage.Unavailable absent ? absent.subscription() : 0;
        }
    }
}
