package io.kestrel.client;

import io.kestrel.platform.Key;
import io.kestrel.platform.Platform;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.Tls;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.routing.Rolls;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One key's connections to a cluster, for consumers and operators. They share one daemon thread, are opened on first
 * use and last until {@link #close}. Every method may be called from any thread.
 */
public final class Connections implements AutoCloseable {
    private final Key key;
    private final EventLoop loop;
    private final Map<List<Member>, GroupClient> groups = new ConcurrentHashMap<>();
    private final Map<Member, NodeClient> nodes = new ConcurrentHashMap<>();
    private final Map<List<Member>, BookFeed> bookFeeds = new ConcurrentHashMap<>();
    private final Map<List<Member>, BookSnapshots> bookSnapshots = new ConcurrentHashMap<>();
    private final BookFollowers followers = new BookFollowers(this::execute);
    private final Set<QueuedReader> readers = ConcurrentHashMap.newKeySet();
    private final Set<Consumer<Throwable>> awaited = ConcurrentHashMap.newKeySet();
    private volatile @Nullable KestrelException ended;

    public Connections(Key key, Tls tls) {
        this.key = key;
        this.loop = EventLoop.client("kestrel-client", tls, this::fail);
        loop.execute(() -> loop.add(this::poll));
    }

    /** Has their thread look at its timers less often, which saves an idle process some time. A retry may then be 25 ms late. */
    public void doze() {
        loop.execute(() -> loop.doze(true));
    }

    /** The built-in bus, given the members of the bus group that carries each stream. */
    public Bus bus(Function<String, List<Member>> membersOfStream) {
        return new BuiltInBus(this, membersOfStream);
    }

    public OmsClient oms(List<Member> members) {
        return new OmsClient(group(members), key.identity());
    }

    public GroupClient group(List<Member> members) {
        return groups.computeIfAbsent(List.copyOf(members), known -> new GroupClient(this, known));
    }

    /** Says which members the cluster's file now has for a group. Links that lose its leader look there too. */
    public void onFile(String group, List<Member> members) {
        Rolls.of(loop).onFile(group, members);
    }

    public NodeClient node(Member node) {
        return nodes.computeIfAbsent(node, known -> new NodeClient(this, known));
    }

    /** Follows any stream that a group holds, published or not, from its leader. */
    public StreamReader follow(List<Member> members, String stream, Chain from) {
        return reader(members, stream, from);
    }

    /**
     * Follows an instrument's book from the members of its matching group, until a gap. The listener's own exception
     * is one, and so is the end of the connections, after which this throws. The listener runs on the connections'
     * thread, which it must not block. It replaces the instrument's earlier listener.
     */
    public void followBook(List<Member> members, Instrument instrument, BookFeed.Listener listener) {
        List<Member> group = List.copyOf(members);
        followers.follow(
                () -> bookFeeds.computeIfAbsent(group, known -> newFeed(known, instrument)), instrument.id(), listener);
    }

    /** An instrument's book at one moment during the call. */
    public Book book(List<Member> members, Instrument instrument) {
        return Waiting.forResult(onLoop(platform -> bookSnapshots
                .computeIfAbsent(List.copyOf(members), known -> new BookSnapshots(newFeed(known, instrument)))
                .take(instrument.id())));
    }

    /** Fails every call that is still waiting. Each followed book hears of a gap, on the calling thread. */
    @Override
    public void close() {
        var cause = new KestrelException("the connections are closed");
        end(cause);
        loop.close();
        followers.end(cause);
    }

    Key key() {
        return key;
    }

    void execute(Runnable task) {
        loop.execute(task);
    }

    /** Starts something on the loop. The future also ends if the loop does. */
    <T> CompletableFuture<T> onLoop(Function<Platform, CompletableFuture<T>> start) {
        var result = new CompletableFuture<T>();
        Consumer<Throwable> abandon = result::completeExceptionally;
        awaited.add(abandon);
        var unusedCleanup = result.whenComplete((value, failure) -> awaited.remove(abandon));
        loop.execute(() -> {
            try {
                var unusedRelay = start.apply(loop).whenComplete((value, failure) -> {
                    if (failure == null) {
                        result.complete(value);
                    } else {
                        result.completeExceptionally(failure);
                    }
                });
            } catch (IllegalArgumentException e) {
                result.completeExceptionally(e);
            }
        });
        KestrelException cause = ended;
        if (cause != null) {
            result.completeExceptionally(cause);
        }
        return result;
    }

    QueuedReader reader(List<Member> members, String stream, Chain from) {
        var reader = new QueuedReader(this, members, stream, from);
        readers.add(reader);
        KestrelException cause = ended;
        if (cause != null) {
            reader.onFailure(cause);
        }
        return reader;
    }

    boolean drives(QueuedReader reader) {
        return readers.contains(reader);
    }

    boolean forget(QueuedReader reader) {
        return readers.remove(reader);
    }

    private BookFeed newFeed(List<Member> members, Instrument instrument) {
        return new BookFeed(loop, instrument.matchingGroup(), members, key);
    }

    private boolean poll(long nowNs) {
        boolean behind = false;
        for (BookFeed feed : bookFeeds.values()) {
            behind |= feed.poll(nowNs);
        }
        for (BookSnapshots snapshots : bookSnapshots.values()) {
            behind |= snapshots.poll(nowNs);
        }
        groups.values().forEach(group -> group.poll(nowNs));
        nodes.values().forEach(node -> node.poll(nowNs));
        readers.forEach(reader -> reader.drive(nowNs));
        return behind;
    }

    private void fail(Throwable failure) {
        var cause = new KestrelException("the client has failed: " + failure, failure);
        end(cause);
        followers.end(cause);
    }

    private void end(KestrelException cause) {
        ended = cause;
        awaited.forEach(abandon -> abandon.accept(cause));
        readers.forEach(reader -> reader.onFailure(cause));
    }
}
