package io.kestrel.cli;

import io.kestrel.client.Account;
import io.kestrel.client.Broker;
import io.kestrel.client.BrokerListener;
import io.kestrel.client.BrokerOptions;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Trader;
import io.kestrel.client.TraderListener;
import io.kestrel.client.TraderOptions;
import io.kestrel.operations.Cluster;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Link;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.Keys;
import io.kestrel.platform.real.Tls;
import io.kestrel.protocol.Codec;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.protocol.TraderMessage;
import io.kestrel.protocol.Writer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.DirectBuffer;

/** A buyer on each interface, who sends orders with a deadline and reconnects. An order's quantity names it, and its interface. */
final class TimedBuyers implements AutoCloseable {
    static final int DEADLINE_MS = 2_000;

    private static final int ORDERS_A_CONNECTION = 400;
    private static final Pattern LAST_REQUEST = Pattern.compile("\"last_request\":([0-9]+)");
    private static final TraderOptions OPTIONS = TraderOptions.DEFAULT.withDeadlineMs(DEADLINE_MS);

    enum Way {
        JAVA(1),
        JAVA_BROKER(2),
        FIX(3),
        WEB_SOCKET(4),
        WEB_SOCKET_BROKER(5),
        BINARY(6);

        final int account;

        Way(int account) {
            this.account = account;
        }

        boolean hasSent(long quantity) {
            return quantity % 10 == account;
        }
    }

    private interface Sender {
        void buy(long quantity) throws IOException;
    }

    /** By quantity: a time by which the order had been sent. */
    final Map<Long, Long> sentMs = new ConcurrentHashMap<>();

    private final Cluster cluster;
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<Future<?>> buyers = new ArrayList<>();
    private long orders;
    private volatile boolean stopping;

    TimedBuyers(Cluster cluster) {
        this.cluster = cluster;
        for (Way way : Way.values()) {
            buyers.add(threads.submit(() -> keepBuying(way)));
        }
    }

    /** Every later order has a greater quantity. */
    synchronized long nextQuantity() {
        return ++orders * 10;
    }

    void stop() throws InterruptedException, ExecutionException {
        stopping = true;
        for (Future<?> buyer : buyers) {
            buyer.get();
        }
    }

    @Override
    public void close() {
        stopping = true;
        threads.shutdownNow();
    }

    private int keepBuying(Way way) throws InterruptedException {
        int attempt = 0;
        while (!stopping) {
            try {
                switch (way) {
                    case JAVA -> fromJava(way);
                    case JAVA_BROKER -> fromJavaBroker(way);
                    case FIX -> overFix(way);
                    case WEB_SOCKET -> overWebSocket(way, cluster.tradeKey(way.account), "");
                    case WEB_SOCKET_BROKER -> overWebSocket(way, brokerKey(way), ",'account':" + way.account);
                    case BINARY -> inBinary(way, ++attempt);
                }
            } catch (IOException | KestrelException | ExecutionException lost) {
                Thread.sleep(100);
            }
        }
        return attempt;
    }

    private void fromJava(Way way) throws IOException, InterruptedException {
        try (Trader trader = Trader.connect(
                cluster.config().gatewayAddresses(),
                cluster.tradeKey(way.account),
                Tls.NONE,
                OPTIONS,
                new TraderListener() {})) {
            buyFor(way, trader);
        }
    }

    private void fromJavaBroker(Way way) throws IOException, InterruptedException {
        try (Broker broker = Broker.connect(
                cluster.config().gatewayAddresses(),
                brokerKey(way),
                Tls.NONE,
                BrokerOptions.DEFAULT.withTrading(OPTIONS),
                new BrokerListener() {})) {
            buyFor(way, broker.account(way.account));
        }
    }

    /** The client reconnects and resends by itself. */
    private void buyFor(Way way, Account account) throws IOException, InterruptedException {
        buy(way, Integer.MAX_VALUE, quantity -> {
            var unused = account.buy(1, 1, quantity, TimeInForce.IOC);
        });
    }

    private void overFix(Way way) throws IOException, InterruptedException {
        try (var fix = new NumberedFixSession(cluster, way.account, 1, "141=Y 8014=" + DEADLINE_MS)) {
            fix.readThrough("35=A");
            drain(() -> fix.readThrough(""));
            buy(
                    way,
                    ORDERS_A_CONNECTION,
                    quantity -> fix.send("D", "11=" + quantity + " 55=I1 54=1 40=2 44=1 59=3 38=" + quantity));
        }
    }

    private void overWebSocket(Way way, Key key, String account) throws IOException, InterruptedException {
        try (BurstSocket socket = new BurstSocket(cluster.config().node("gateway-1"))) {
            send(socket, "'logon','heartbeat_ms':60000,'key':'" + Keys.format(key) + "'");
            Matcher last;
            do {
                String message = socket.next();
                last = LAST_REQUEST.matcher(message);
                if (message.contains("logged_on") && !account.isEmpty()) {
                    send(socket, "'get_numbers'" + account);
                }
            } while (!last.find());
            long[] request = {Long.parseLong(last.group(1))};
            drain(socket::next);
            buy(
                    way,
                    ORDERS_A_CONNECTION,
                    quantity -> send(
                            socket,
                            "'new','symbol':'I1','side':'buy','tif':'ioc','price':'1','quantity':'" + quantity
                                    + "','request':" + ++request[0] + ",'deadline_ms':"
                                    + (System.currentTimeMillis() + DEADLINE_MS) + account));
        }
    }

    private static void send(BurstSocket socket, String typeAndFields) throws IOException {
        socket.send(BurstSocket.frames(List.of("{'type':" + typeAndFields + "}")));
    }

    private void inBinary(Way way, int attempt) throws IOException, InterruptedException, ExecutionException {
        try (EventLoop loop = EventLoop.client("buyer", Tls.NONE, Throwable::printStackTrace)) {
            BinaryBuyer buyer = new BinaryBuyer(attempt);
            loop.execute(() -> loop.network()
                    .connect(
                            cluster.config().gatewayAddresses().get(attempt % 2),
                            cluster.tradeKey(way.account),
                            buyer));
            Link link = buyer.loggedOn.get();
            buy(way, ORDERS_A_CONNECTION, quantity -> {
                if (buyer.closed) {
                    throw new IOException("the connection is closed");
                }
                Request order = new Request();
                order.account = way.account;
                order.number = ++buyer.lastRequest;
                order.instrument = 1;
                order.buy = true;
                order.tif = TimeInForce.IOC;
                order.price = 1;
                order.quantity = quantity;
                order.deadlineMs = System.currentTimeMillis() + DEADLINE_MS;
                Writer frame = new Writer().u8(TraderMessage.REQUESTS);
                order.write(frame);
                loop.execute(() -> link.send(frame.view()));
            });
        }
    }

    private void buy(Way way, int count, Sender sender) throws IOException, InterruptedException {
        for (int sent = 0; sent < count && !stopping; sent++) {
            long quantity = nextQuantity() + way.account;
            try {
                sender.buy(quantity);
            } finally {
                sentMs.put(quantity, System.currentTimeMillis());
            }
            Thread.sleep(20);
        }
    }

    /** Reads until the connection ends. */
    private void drain(Callable<?> read) {
        var unused = threads.submit(() -> {
            while (true) {
                read.call();
            }
        });
    }

    private Key brokerKey(Way way) {
        return cluster.key(new Identity(Scope.BROKER, way.account + "-" + way.account, 1));
    }

    private static final class BinaryBuyer implements Link.Listener {
        final CompletableFuture<Link> loggedOn = new CompletableFuture<>();
        long lastRequest;
        volatile boolean closed;

        private final int attempt;

        BinaryBuyer(int attempt) {
            this.attempt = attempt;
        }

        @Override
        public void onOpen(Link link) {
            link.send(TraderMessage.CODEC.encode(new TraderMessage.Logon(
                    TraderMessage.VERSION, 1L << 40 | attempt, true, false, 0, 0, false, 60_000, 0, false)));
        }

        @Override
        public void onFrame(Link link, DirectBuffer frame) {
            if (Codec.isOfKind(frame, TraderMessage.LoggedOn.class)) {
                lastRequest = ((TraderMessage.LoggedOn) TraderMessage.CODEC.decode(frame)).lastRequest();
                loggedOn.complete(link);
            }
        }

        @Override
        public void onClose(Link link, String cause) {
            closed = true;
            loggedOn.completeExceptionally(new IOException(cause));
        }
    }
}
