package io.kestrel.lab.access;

import io.kestrel.client.KestrelException;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.growth.NewServices;
import io.kestrel.platform.Key;
import io.kestrel.protocol.OmsChange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Sends orders on a fixed schedule through one gateway or API, and times each from when it was due until it is accepted. */
public final class AccessBenchmark {
    /** Those that {@link #readTrades} takes. */
    public static final int READING_ACCOUNTS = 2;

    private static final long DRAIN_SECONDS = 120;

    /** Well within what an API allows one key. */
    private static final int HTTP_ORDERS_AN_ACCOUNT = 20;

    /** A way in. */
    public enum Interface {
        BINARY,
        WEBSOCKET,
        FIX,
        HTTP
    }

    private final Cluster cluster;
    private final int leastConnections;
    private int apiPort;
    private int usedAccounts;
    private volatile long startNs;

    /** Each run takes an account that has never traded for each connection. */
    public AccessBenchmark(Cluster cluster, int connections) {
        this.cluster = cluster;
        leastConnections = connections;
    }

    /** Over HTTP a higher rate takes more. */
    public static int connectionsFor(Interface way, int rate, int least) {
        return way == Interface.HTTP ? Math.max(least, rate / HTTP_ORDERS_AN_ACCOUNT) : least;
    }

    /** Returns the waits in microseconds, without those of the warm-up. Fails unless every order is accepted. */
    public Histogram run(Interface way, int rate, int warmUpSeconds, int seconds)
            throws IOException, InterruptedException {
        int connections = connectionsFor(way, rate, leastConnections);
        int orders = Math.multiplyExact(rate, warmUpSeconds + seconds);
        Histogram waits = new ConcurrentHistogram(TimeUnit.HOURS.toMicros(1), 3);
        CountDownLatch unanswered = new CountDownLatch(orders);
        List<AccessWire> wires = new ArrayList<>();
        try {
            int firstAccount = usedAccounts + 1;
            for (int i = 0; i < connections; i++) {
                open(++usedAccounts, way);
            }
            for (int i = 0; i < connections; i++) {
                int wire = i;
                wires.add(connect(way, firstAccount + i, order -> {
                    long index = (order - 1L) * connections + wire;
                    if (index >= (long) rate * warmUpSeconds) {
                        waits.recordValue((System.nanoTime() - dueNs(index, rate)) / 1_000);
                    }
                    unanswered.countDown();
                }));
            }
            startNs = System.nanoTime();
            for (int index = 0; index < orders; index++) {
                while (System.nanoTime() - dueNs(index, rate) < 0) {
                    LockSupport.parkNanos(dueNs(index, rate) - System.nanoTime());
                }
                wires.get(index % connections).send(index / connections + 1);
            }
            if (!unanswered.await(DRAIN_SECONDS, TimeUnit.SECONDS)) {
                throw new KestrelException(unanswered.getCount() + " orders over " + way + " were not accepted");
            }
            return waits;
        } finally {
            for (AccessWire wire : wires) {
                wire.close();
            }
        }
    }

    /** Makes this many trades between two more accounts, and returns how many of them one consumer reads a second over HTTP. */
    public double readTrades(int trades) throws IOException, InterruptedException {
        usedAccounts += READING_ACCOUNTS;
        return new HttpConsumption(cluster, apiPort()).run(usedAccounts - 1, usedAccounts, trades);
    }

    private long dueNs(long index, int rate) {
        return startNs + index * 1_000_000_000 / rate;
    }

    private void open(int account, Interface way) {
        cluster.venue()
                .transfer(new OmsChange.Transfer(
                        "access-" + account, List.of(new OmsChange.Movement(account, 0, 1L << 40))));
        if (way == Interface.HTTP) {
            cluster.venue().holderOf(account).change(new OmsChange.SetShared(account, true, false));
        }
    }

    private int apiPort() throws IOException {
        if (apiPort == 0) {
            NodeConfig api = NewServices.add(cluster, NodeConfig.API, null, 0);
            try (Cluster grown = cluster.reopen()) {
                NewServices.startHere(grown, api);
            }
            apiPort = api.api().orElseThrow().port();
        }
        return apiPort;
    }

    private AccessWire connect(Interface way, int account, IntConsumer accepted) throws IOException {
        NodeConfig gateway = cluster.config()
                .node(cluster.config().members(NodeConfig.GATEWAY).get(0).name());
        Key key = cluster.tradeKey(account);
        return switch (way) {
            case BINARY -> new BinaryWire(gateway.address(), key, accepted);
            case WEBSOCKET -> new WebSocketWire(gateway, key).listen(accepted);
            case FIX -> new FixWire(gateway, key).listen(accepted);
            case HTTP -> new HttpWire(apiPort(), account, key).listen(accepted);
        };
    }
}
