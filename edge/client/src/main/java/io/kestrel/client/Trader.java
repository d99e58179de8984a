package io.kestrel.client;

import static java.util.Objects.requireNonNull;

import io.kestrel.platform.Address;
import io.kestrel.platform.Key;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.Tls;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.Asset;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.protocol.TraderMessage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Trades as one account, from any thread. It hides the loss of gateways and leaders: a request takes effect once, and
 * each report comes once and in order.
 *
 * <p>The listener is called, and futures complete, on the trader's own thread, which must not be made to wait.
 */
public final class Trader implements AutoCloseable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(15);
    private static final long HANDOVER_MS = 100;
    private static final long CLOSE_MS = 5_000;
    private static final String CLOSED = "the trader is closed";

    /**
     * How a request was answered.
     *
     * @param request the request's number, by which its order is known
     * @param group the matching group that took it, or zero
     * @param sequence its place in that group's input, or zero
     */
    public record Answer(long request, Outcome outcome, int group, long sequence) {
        public boolean isAccepted() {
            return outcome == Outcome.ACCEPTED;
        }
    }

    private record Unsent(Request request, long sinceNs, CompletableFuture<Answer> answer) {}

    private final EventLoop loop;

    @SuppressWarnings("NullAway.Init") // Set on the loop, before the listener or the caller can use it.
    private TraderSession session;

    private final Semaphore room;
    private final int maxUnanswered;
    private final long closeNs;
    private final CompletableFuture<Boolean> loggedOn = new CompletableFuture<>();

    /** The caller of {@link #connect} has used the trader, or has had ample time to store it. */
    private final CompletableFuture<Boolean> handedOver = new CompletableFuture<>();

    private final Set<Consumer<Throwable>> awaited = ConcurrentHashMap.newKeySet();
    private final ArrayDeque<Unsent> unsent = new ArrayDeque<>();
    private final Long2ObjectHashMap<CompletableFuture<Answer>> answers = new Long2ObjectHashMap<>();
    private volatile boolean closing;
    private volatile @Nullable KestrelException ended;
    private volatile String lastFailure = "no gateway has answered";
    /** When a close stops waiting for answers. Only the loop uses it. */
    private OptionalLong closeByNs = OptionalLong.empty();

    private Trader(List<Address> gateways, Key key, Tls tls, TraderOptions options, TraderListener listener) {
        maxUnanswered = options.maxUnanswered();
        room = new Semaphore(maxUnanswered);
        closeNs =
                TimeUnit.MILLISECONDS.toNanos(options.cancelOnDisconnect() ? TraderSession.CANCEL_DELAY_MS : CLOSE_MS);
        loop = EventLoop.client("kestrel-trader", tls, failure -> fail(failure, listener));
        try {
            loop.call(() -> {
                TraderLoop sessions = new TraderLoop(loop);
                loop.add(nowNs -> {
                    sendUnsent();
                    boolean more = sessions.poll(nowNs);
                    closeIfDue(nowNs);
                    return more;
                });
                session = sessions.open(gateways, key, options, new Relay(listener));
                listener.onOpen(this);
                return session;
            });
        } catch (RuntimeException e) {
            loop.close();
            throw e;
        }
    }

    /** Logs on over loopback, for new reports only. */
    public static Trader connect(List<Address> gateways, Key key, TraderListener listener) {
        return connect(gateways, key, Tls.NONE, TraderOptions.DEFAULT, listener);
    }

    /** Returns once logged on, or throws a {@link KestrelException} that says why it is not. */
    public static Trader connect(
            List<Address> gateways, Key key, Tls tls, TraderOptions options, TraderListener listener) {
        Trader trader = new Trader(gateways, key, tls, options, listener);
        boolean loggedOn = trader.loggedOn
                .completeOnTimeout(false, CONNECT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        if (!loggedOn) {
            KestrelException cause = trader.ended;
            trader.close();
            throw cause != null ? cause : new KestrelException("cannot log on: " + trader.lastFailure);
        }
        var unused = trader.handedOver.completeOnTimeout(
                true, Math.min(HANDOVER_MS, options.heartbeatMs()), TimeUnit.MILLISECONDS);
        return trader;
    }

    public CompletableFuture<Answer> buy(int instrument, long price, long quantity, TimeInForce tif) {
        return send(order(Action.NEW, instrument, true, price, quantity, tif));
    }

    public CompletableFuture<Answer> sell(int instrument, long price, long quantity, TimeInForce tif) {
        return send(order(Action.NEW, instrument, false, price, quantity, tif));
    }

    public CompletableFuture<Answer> place(NewOrder order) {
        return send(order.request());
    }

    public CompletableFuture<Answer> cancel(int instrument, long order) {
        return send(aimed(order(Action.CANCEL, instrument, false, 0, 0, TimeInForce.GTC), order));
    }

    /** Takes lots off an order, which keeps its place. */
    public CompletableFuture<Answer> reduce(int instrument, long order, long lots) {
        return send(aimed(order(Action.REDUCE, instrument, false, 0, lots, TimeInForce.GTC), order));
    }

    /** Cancels an order and enters another, or does neither if the first is no longer open. */
    public CompletableFuture<Answer> replace(
            int instrument, long order, boolean buy, long price, long quantity, TimeInForce tif) {
        return send(aimed(order(Action.REPLACE, instrument, buy, price, quantity, tif), order));
    }

    /** Gives an order a new price and a new total quantity, which includes what has filled. It keeps its number. */
    public CompletableFuture<Answer> amend(int instrument, long order, long price, long totalQuantity) {
        return amend(instrument, order, price, totalQuantity, TimeInForce.GTC);
    }

    /** With {@link TimeInForce#POST}, the order is cancelled if its new price would cross. */
    public CompletableFuture<Answer> amend(
            int instrument, long order, long price, long totalQuantity, TimeInForce tif) {
        if (tif != TimeInForce.GTC && tif != TimeInForce.POST) {
            throw new IllegalArgumentException("an amend is GTC or POST, not " + tif);
        }
        return send(aimed(order(Action.AMEND, instrument, false, price, totalQuantity, tif), order));
    }

    /** Cancels the account's orders on every instrument. */
    public CompletableFuture<Answer> cancelAll() {
        return cancelAll(0);
    }

    public CompletableFuture<Answer> cancelAll(int instrument) {
        return send(order(Action.CANCEL_ALL, instrument, false, 0, 0, TimeInForce.GTC));
    }

    public CompletableFuture<List<OmsReply.Balance>> balances() {
        OmsCall.GetBalances first = OmsCall.GetBalances.of(session.account());
        return pages(
                first,
                OmsReply.Balances.class,
                OmsReply.Balances::balances,
                page -> page.more() ? first.after(page) : null);
    }

    public CompletableFuture<List<OmsReply.Order>> openOrders() {
        return pages(
                new OmsCall.GetOpenOrders(session.account(), 0),
                OmsReply.OpenOrders.class,
                OmsReply.OpenOrders::orders,
                page -> page.more()
                        ? new OmsCall.GetOpenOrders(
                                session.account(), last(page.orders()).request())
                        : null);
    }

    public CompletableFuture<List<OmsReply.Listing>> instruments() {
        return pages(
                new OmsCall.GetInstruments(0),
                OmsReply.Instruments.class,
                OmsReply.Instruments::listings,
                page -> page.more()
                        ? new OmsCall.GetInstruments(
                                last(page.listings()).instrument().id())
                        : null);
    }

    /** The symbols and decimals of the assets that balances count. */
    public CompletableFuture<List<Asset>> assets() {
        return pages(
                new OmsCall.GetAssets(0),
                OmsReply.Assets.class,
                OmsReply.Assets::assets,
                page -> page.more() ? new OmsCall.GetAssets(last(page.assets()).id() + 1) : null);
    }

    /** How far the request of this number has come. */
    public CompletableFuture<OmsReply.OrderState> order(long request) {
        return query(new OmsCall.GetOrder(session.account(), request), OmsReply.OrderState.class);
    }

    /** Where a later run would resume. Inside {@link TraderListener#onReport} it includes that report. */
    public ReportCursor cursor() {
        noteUse();
        return ended != null ? session.cursor() : loop.call(session::cursor);
    }

    /**
     * Waits until every request has been answered, and disconnects. After 5 s, or 250 ms with cancel-on-disconnect, it fails the
     * futures that are left; those requests may or may not take effect. On the trader's own thread it returns at once, and the rest
     * follows.
     */
    @Override
    public void close() {
        closing = true;
        handedOver.complete(true);
        if (loop.netty().inEventLoop()) {
            startClosing();
        } else {
            loop.execute(this::startClosing);
            loop.awaitEnd();
        }
    }

    private void startClosing() {
        if (closeByNs.isEmpty()) {
            closeByNs = OptionalLong.of(loop.nanoTime() + closeNs);
        }
        closeIfDue(loop.nanoTime());
    }

    private void closeIfDue(long nowNs) {
        if (closeByNs.isPresent() && (room.availablePermits() == maxUnanswered || nowNs - closeByNs.getAsLong() >= 0)) {
            loop.close();
            end(new KestrelException(CLOSED));
        }
    }

    private CompletableFuture<Answer> send(Request request) {
        if (ended == null && closing) {
            return CompletableFuture.failedFuture(new KestrelException(CLOSED));
        }
        if (ended == null && !room.tryAcquire()) {
            return CompletableFuture.failedFuture(
                    new KestrelException("too many requests are unanswered; this one was not sent"));
        }
        CompletableFuture<Answer> answer = newFuture();
        Unsent waiting = new Unsent(request, loop.nanoTime(), answer);
        loop.execute(() -> unsent.add(waiting));

        return answer;
    }

    private void sendUnsent() {
        for (Unsent next = unsent.peek(); next != null; next = unsent.peek()) {
            long number = session.send(next.request(), next.sinceNs());
            if (number == TraderSession.NOT_SENT) {
                return;
            }
            answers.put(number, unsent.remove().answer());
        }
    }

    private <R extends OmsReply> CompletableFuture<R> query(OmsCall.Query query, Class<R> type) {
        CompletableFuture<R> result = newFuture();
        loop.execute(() -> session.query(query, reply -> {
            if (reply instanceof OmsReply.Failed failed) {
                result.completeExceptionally(new KestrelException(failed.cause()));
            } else {
                result.complete(type.cast(reply));
            }
        }));
        return result;
    }

    private <R extends OmsReply, T> CompletableFuture<List<T>> pages(
            OmsCall.Query first, Class<R> type, Function<R, List<T>> items, Function<R, OmsCall.@Nullable Query> next) {
        return query(first, type).thenCompose(page -> {
            OmsCall.Query following = next.apply(page);
            return following == null
                    ? CompletableFuture.completedFuture(items.apply(page))
                    : pages(following, type, items, next)
                            .thenApply(rest -> Stream.concat(items.apply(page).stream(), rest.stream())
                                    .toList());
        });
    }

    /** A future that fails if the trader ends first. */
    private <T> CompletableFuture<T> newFuture() {
        noteUse();
        CompletableFuture<T> future = new CompletableFuture<>();
        Consumer<Throwable> abandon = future::completeExceptionally;
        awaited.add(abandon);
        var unused = future.whenComplete((value, failure) -> awaited.remove(abandon));
        KestrelException cause = ended;
        if (cause != null) {
            future.completeExceptionally(cause);
        }
        return future;
    }

    private void noteUse() {
        if (!handedOver.isDone() && loggedOn.isDone()) {
            handedOver.complete(true);
        }
    }

    /** A program that only listens has no future to learn it from. */
    private void fail(Throwable failure, TraderListener listener) {
        if (ended == null) {
            String detail = "the trader has failed: " + failure;
            end(new KestrelException(detail, failure));
            listener.onEnded(CloseCause.MALFORMED, detail);
        }
    }

    private synchronized void end(KestrelException cause) {
        if (ended == null) {
            ended = cause;
            loggedOn.complete(false);
            awaited.forEach(abandon -> abandon.accept(cause));
        }
    }

    private static Request order(Action action, int instrument, boolean buy, long price, long lots, TimeInForce tif) {
        if (instrument < 0) {
            throw new IllegalArgumentException("there is no instrument " + instrument);
        }
        Request request = new Request();
        request.action = action;
        request.instrument = instrument;
        request.buy = buy;
        request.price = price;
        request.quantity = lots;
        request.tif = requireNonNull(tif);
        return request;
    }

    private static Request aimed(Request request, long order) {
        request.target = order;
        return request;
    }

    private static <T> T last(List<T> items) {
        return items.get(items.size() - 1);
    }

    /** Completes the futures, and passes everything on. */
    private final class Relay implements TraderListener {
        private final TraderListener user;
        /** Up to here the program has chosen to send an earlier run's requests again. */
        private long inheritedRequest;

        Relay(TraderListener user) {
            this.user = user;
        }

        @Override
        public void onLoggedOn(TraderMessage.LoggedOn logon) {
            if (!loggedOn.isDone()) {
                inheritedRequest = logon.lastRequest();
            }
            user.onLoggedOn(logon);
            if (loggedOn.complete(true)) {
                // Missed reports are right behind the logon, and the program does not yet have its trader.
                handedOver.join();
            }
        }

        @Override
        public void onReport(Report report) {
            user.onReport(report);
        }

        @Override
        public boolean hearsMarkets() {
            return user.hearsMarkets();
        }

        @Override
        public void onMarket(Report change) {
            user.onMarket(change);
        }

        @Override
        public void onAnswer(Report answer) {
            room.release();
            user.onAnswer(answer);
            CompletableFuture<Answer> future = requireNonNull(answers.remove(answer.request));
            if (answer.outcome == Outcome.TOO_OLD && answer.request > inheritedRequest) {
                future.completeExceptionally(new KestrelException("the outcome of request " + answer.request
                        + " is unknown: it was applied, but its answer is among the lost reports"));
            } else {
                future.complete(new Answer(answer.request, answer.outcome, answer.group, answer.sequence));
            }
        }

        @Override
        public void onReportsLost(long afterReport) {
            user.onReportsLost(afterReport);
        }

        @Override
        public void onSnapshot(TraderMessage.Snapshot part) {
            user.onSnapshot(part);
        }

        @Override
        public void onDisconnected(String cause) {
            lastFailure = cause;
            user.onDisconnected(cause);
        }

        @Override
        public void onEnded(CloseCause cause, String detail) {
            end(new KestrelException(cause.label() + ": " + detail));
            user.onEnded(cause, detail);
            loop.close();
        }
    }
}
