package io.kestrel.client;

import static java.util.Objects.requireNonNull;

import io.kestrel.platform.Address;
import io.kestrel.platform.ComputeWorker;
import io.kestrel.platform.DutyCycle;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Link;
import io.kestrel.platform.Network;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Scope;
import io.kestrel.platform.Worker;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Writer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A platform whose three nodes say only what a test tells them to, on a clock that the test moves. */
final class ScriptedGroup implements Platform, Network {
    static final Key KEY = new Key(new Identity(Scope.READ, "test", 1), "secret");
    static final List<Member> MEMBERS = Stream.of("a", "b", "c")
            .map(name -> new Member(name, new Address(name, 1)))
            .toList();

    private final Map<Class<?>, Object> shared = new HashMap<>();
    private final Map<String, Node> nodes = new HashMap<>();
    private final List<Node> dialled = new ArrayList<>();
    private final RandomGenerator random = new SplittableRandom(1);
    private long nowNs;
    private long term;

    /** Consecutive one-byte messages whose content is their ID. */
    static Block block(long afterId, int count) {
        Position after = afterId == 0 ? Position.START : block(0, (int) afterId).last();
        var out = new Writer();
        for (int i = 1; i <= count; i++) {
            out.beginMessage().u8((int) afterId + i).endMessage();
        }
        return Block.of(after, count, out.view());
    }

    long advanceMs(long millis) {
        nowNs += millis * 1_000_000;
        return nowNs;
    }

    /** The newest link to a node, opened if it was not. */
    Node node(String name) {
        return opened(requireNonNull(nodes.get(name)));
    }

    private static Node opened(Node node) {
        if (!node.open) {
            node.open = true;
            node.listener.onOpen(node);
        }
        return node;
    }

    /** The links that have been asked for since the last call. */
    List<Node> dialled() {
        List<Node> news = List.copyOf(dialled);
        dialled.clear();
        return news;
    }

    Node elect(String name) {
        return elect(node(name));
    }

    Node elect(Node link) {
        return opened(link).say(new NodeMessage.Leadership(++term, true, MEMBERS));
    }

    @Override
    public Link connect(Address address, Key key, Link.Listener listener) {
        Node node = new Node(listener);
        nodes.put(address.host(), node);
        dialled.add(node);
        return node;
    }

    @Override
    public long nanoTime() {
        return nowNs;
    }

    @Override
    public <T> T shared(Class<T> type, Supplier<T> maker) {
        return type.cast(shared.computeIfAbsent(type, absent -> maker.get()));
    }

    @Override
    public Network network() {
        return this;
    }

    @Override
    public void listen(Address address, int maxFrameBytes, Link.Listener listener) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long epochMillis() {
        throw new UnsupportedOperationException();
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public ComputeWorker computeWorker(String name) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Worker worker(String name) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void add(DutyCycle cycle) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void log(String event) {}

    static final class Node implements Link {
        private final Listener listener;
        private final List<NodeMessage> heard = new ArrayList<>();
        private boolean open;

        Node(Listener listener) {
            this.listener = listener;
        }

        Node say(NodeMessage message) {
            listener.onFrame(this, NodeMessage.CODEC.encode(message));
            return this;
        }

        /** What has arrived since the last call, without the watches. */
        List<NodeMessage> heard() {
            List<NodeMessage> news = heard.stream()
                    .filter(message -> !(message instanceof NodeMessage.Watch))
                    .toList();
            heard.clear();
            return news;
        }

        void die() {
            listener.onClose(this, "connection reset");
        }

        @Override
        public void send(DirectBuffer frame, int offset, int length) {
            heard.add(NodeMessage.CODEC.decode(Writer.copyOf(new UnsafeBuffer(frame, offset, length))));
        }

        @Override
        public long queuedBytes() {
            return 0;
        }

        @Override
        public void pauseReads(boolean paused) {}

        @Override
        public Identity identity() {
            return KEY.identity();
        }

        @Override
        public void close() {}
    }
}
