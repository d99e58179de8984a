package io.kestrel.lab.bare;

import io.kestrel.client.KestrelException;
import io.kestrel.client.Waiting;
import io.kestrel.lab.ExitHook;
import io.kestrel.lab.bare.BareLeader.Step;
import io.kestrel.lab.check.Waits;
import io.kestrel.operations.Threads;
import io.kestrel.platform.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.agrona.CloseHelper;
import org.agrona.IoUtil;

/**
 * A trade's four commits on three groups of three nodes, which only copy bytes over loopback and sync them. There is one
 * connection, no gateway and nothing to apply. It uses none of the cluster's sockets or files, so it stays as it is when they change.
 */
public final class BareCommits {
    // About what each step carries for an order.
    private static final int ORDER_BYTES = 24;
    private static final int RESULT_BYTES = 8;
    private static final int RESULT_AND_RECEIPT_BYTES = 12;
    private static final int TRADE_BYTES = 8;

    /** Linux adds 50 us to every sleep. */
    private static final long PACE_NS = 1;

    private record Hop(Step sender, Step receiver) {}

    private final Path folder;
    private final List<AutoCloseable> opened = new CopyOnWriteArrayList<>();
    private final List<Thread> threads = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Waits> end = new CompletableFuture<>();

    private BareCommits(Path folder) {
        this.folder = folder;
    }

    /** The waits from when each order was due until its trade was read. The logs are in a new folder under {@code parent}. */
    @SuppressWarnings("try") // The hook is only held.
    public static Waits time(Path parent, int rate, int warmUpSeconds, int seconds) throws IOException {
        var bare = new BareCommits(Files.createTempDirectory(Files.createDirectories(parent), "kestrel-"));
        try (ExitHook hook = new ExitHook(bare::remove)) {
            return bare.run(rate, (long) rate * warmUpSeconds, (long) rate * seconds);
        }
    }

    private Waits run(int rate, long warmUpOrders, long measuredOrders) throws IOException {
        BareLeader oms = group("oms");
        BareLeader matching = group("matching");
        BareLeader bus = group("bus");
        Hop requests = hop(ORDER_BYTES);
        Hop orders = hop(ORDER_BYTES);
        Hop results = hop(RESULT_BYTES);
        Hop relayed = hop(RESULT_AND_RECEIPT_BYTES);
        Hop trades = hop(TRADE_BYTES);
        Hop published = hop(TRADE_BYTES);
        oms.commit(requests.receiver, orders.sender);
        matching.commit(orders.receiver, results.sender);
        bus.relay(results.receiver, relayed.sender);
        oms.commit(relayed.receiver, trades.sender);
        bus.commit(trades.receiver, published.sender);
        for (BareLeader leader : List.of(oms, matching, bus)) {
            start("leader", leader::serve);
            start("leader-log", leader::write);
        }

        long allOrders = warmUpOrders + measuredOrders;
        double gapNs = 1e9 / rate;
        long startNs = System.nanoTime();
        start("sender", () -> {
            while (!end.isDone()) {
                requests.sender.sendThrough(Math.min(allOrders, (long) ((System.nanoTime() - startNs) / gapNs)));
                LockSupport.parkNanos(PACE_NS);
            }
        });
        start("reader", () -> {
            Histogram waitsUs = Waits.histogram();
            for (long done = 0; done < allOrders; ) {
                long through = published.receiver.receive();
                long nowNs = System.nanoTime() - startNs;
                while (done < through) {
                    if (++done > warmUpOrders) {
                        waitsUs.recordValue((nowNs - (long) (done * gapNs)) / 1_000);
                    }
                }
            }
            end.complete(Waits.of(waitsUs, waitsUs.getMaxValue()));
        });
        return Waiting.forResult(end);
    }

    private BareLeader group(String name) throws IOException {
        return new BareLeader(kept(Selector.open()), log(name + "-a"), follower(name + "-b"), follower(name + "-c"));
    }

    /** It reads, syncs and acknowledges on one thread. Returns the leader's end of its connection. */
    private BareWire follower(String name) throws IOException {
        BareLog log = log(name);
        Hop entries = hop(1);
        BareWire leader = entries.receiver.wire();
        start("follower", () -> {
            while (!end.isDone()) {
                leader.acknowledge(log.syncThrough(leader.receive()));
            }
        });
        return entries.sender.wire();
    }

    private BareLog log(String name) throws IOException {
        return kept(new BareLog(folder.resolve(name)));
    }

    private Hop hop(int orderBytes) throws IOException {
        try (ServerSocketChannel server = ServerSocketChannel.open()) {
            server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            BareWire sender = wire(SocketChannel.open(server.getLocalAddress()));
            return new Hop(new Step(sender, orderBytes), new Step(wire(server.accept()), orderBytes));
        }
    }

    private BareWire wire(SocketChannel channel) throws IOException {
        return new BareWire(kept(channel).setOption(StandardSocketOptions.TCP_NODELAY, true));
    }

    private <T extends AutoCloseable> T kept(T resource) {
        opened.add(resource);
        return resource;
    }

    private void start(String name, Worker.Job job) {
        threads.add(Threads.start(name, () -> {
            try {
                job.run();
            } catch (IOException e) {
                end.completeExceptionally(new UncheckedIOException(e));
            } catch (RuntimeException e) {
                end.completeExceptionally(e);
            }
        }));
    }

    private void remove() {
        end.completeExceptionally(new KestrelException("interrupted"));
        threads.forEach(Thread::interrupt);
        threads.forEach(Threads::join);
        CloseHelper.closeAll(opened);
        IoUtil.delete(folder.toFile(), true);
    }
}
