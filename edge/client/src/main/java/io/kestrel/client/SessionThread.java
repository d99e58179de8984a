package io.kestrel.client;

import static java.util.Objects.requireNonNull;

import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.Tls;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a session on a thread of its own, and gives other threads a future for each request and query. */
final class SessionThread {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(15);
    private static final long CLOSE_MS = 5_000;
    private static final String CLOSED = "the trader is closed";

    private record Unsent(Request request, long sinceNs, CompletableFuture<Trader.Answer> answer) {}

    private record Name(int account, long request) {}

    /** Whether the session has come to take requests. */
    final CompletableFuture<Boolean> ready = new CompletableFuture<>();

    /** The program has used the session, or has had ample time to store it. */
    final CompletableFuture<Boolean> handedOver = new CompletableFuture<>();

    private final EventLoop loop;
    private final SessionListener user;

    @SuppressWarnings("NullAway.Init") // Set on the loop, before the listener or the caller can use it.
    private Conversation session;

    private final Semaphore room;
    private final int maxUnanswered;
    private final long closeNs;
    private final Set<Consumer<Throwable>> awaited = ConcurrentHashMap.newKeySet();
    private final ArrayDeque<Unsent> unsent = new ArrayDeque<>();
    private final Map<Name, CompletableFuture<Trader.Answer>> answers = new HashMap<>();
    private volatile boolean closing;
    private volatile @Nullable KestrelException ended;
    private volatile String lastFailure = "no gateway has answered";

    /** When a close stops waiting for answers. Only the loop uses it. */
    private OptionalLong closeByNs = OptionalLong.empty();

    SessionThread(Tls tls, TraderOptions options, SessionListener user) {
        this.user = user;
        maxUnanswered = options.maxUnanswered();
        room = new Semaphore(maxUnanswered);
        closeNs =
                TimeUnit.MILLISECONDS.toNanos(options.cancelOnDisconnect() ? TraderSession.CANCEL_DELAY_MS : CLOSE_MS);
        loop = EventLoop.client("kestrel-trader", tls, this::fail);
    }

    /** Runs both on the loop, before anything else. The session's listener must be a {@link Relay}. */
    void start(Function<TraderLoop, Conversation> open, Runnable onOpen) {
        try {
            loop.call(() -> {
                TraderLoop sessions = new TraderLoop(loop);
                loop.add(nowNs -> {
                    sendUnsent();
                    boolean more = sessions.poll(nowNs);
                    closeIfDue(nowNs);
                    return more;
                });
                session = open.apply(sessions);
                onOpen.run();
                return session;
            });
        } catch (RuntimeException e) {
            loop.close();
            throw e;
        }
    }

    /** Or else closes, and throws a {@link KestrelException} that says why. */
    void awaitReady() {
        awaitReady(Duration.ZERO);
    }

    void awaitReady(Duration longer) {
        if (!ready.completeOnTimeout(false, CONNECT_TIMEOUT.plus(longer).toMillis(), TimeUnit.MILLISECONDS)
                .join()) {
            KestrelException cause = ended;
            close();
            throw cause != null ? cause : new KestrelException("cannot log on: " + lastFailure);
        }
    }

    /** Reads something of the session, on its loop while that runs. */
    <T> T read(Supplier<T> part) {
        noteUse();
        return ended != null ? part.get() : loop.call(part::get);
    }

    void close() {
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
        if (closeByNs.isPresent() && (isAllAnswered() || nowNs - closeByNs.getAsLong() >= 0)) {
            loop.close();
            end(new KestrelException(CLOSED));
        }
    }

    /** While the listener hears an answer, its room is free already, but its future is not complete. */
    private boolean isAllAnswered() {
        return room.availablePermits() == maxUnanswered && answers.isEmpty();
    }

    CompletableFuture<Trader.Answer> send(Request request) {
        if (ended == null && closing) {
            return CompletableFuture.failedFuture(new KestrelException(CLOSED));
        }
        if (ended == null && !room.tryAcquire()) {
            return CompletableFuture.failedFuture(
                    new KestrelException("too many requests are unanswered; this one was not sent"));
        }
        CompletableFuture<Trader.Answer> answer = newFuture();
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
            answers.put(
                    new Name(next.request().account, number), unsent.remove().answer());
        }
    }

    <R extends OmsReply> CompletableFuture<R> query(OmsCall.Query query, Class<R> type) {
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
        if (!handedOver.isDone() && ready.isDone()) {
            handedOver.complete(true);
        }
    }

    /** A program that only listens has no future to learn it from. */
    private void fail(Throwable failure) {
        if (ended == null) {
            String detail = "the trader has failed: " + failure;
            end(new KestrelException(detail, failure));
            user.onEnded(CloseCause.MALFORMED, detail);
        }
    }

    private synchronized void end(KestrelException cause) {
        if (ended == null) {
            ended = cause;
            ready.complete(false);
            awaited.forEach(abandon -> abandon.accept(cause));
        }
    }

    /** Completes the futures, and passes everything on. */
    class Relay implements SessionListener {
        /** Up to here a trader's program has chosen to send an earlier run's requests again. */
        long inheritedRequest;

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
            var future = requireNonNull(answers.remove(new Name(answer.account, answer.request)));
            if (answer.outcome == Outcome.TOO_OLD && answer.request > inheritedRequest) {
                future.completeExceptionally(new KestrelException("the outcome of request " + answer.request
                        + " is unknown: it was applied, but its answer is among the lost reports"));
            } else {
                future.complete(new Trader.Answer(answer.request, answer.outcome, answer.group, answer.sequence));
            }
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
