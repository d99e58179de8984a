package io.kestrel.api;

import io.kestrel.gateway.session.submit.SharedSubmitter;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.shared.SharedAnswer;
import io.kestrel.protocol.shared.SharedRequest;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One {@link SharedSubmitter} for all the sockets' threads, since one for each would multiply the calls to order management. */
final class LockedSubmitter {
    private static final ScheduledExecutorService POLLS =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("api-orders", true));

    private final SharedSubmitter submitter;
    private @Nullable Future<?> nextPoll;
    private long nextPollNs;

    /** The group gives a call up by itself, at about the time that the submitter would. */
    LockedSubmitter(Function<OmsCall, CompletableFuture<OmsReply>> group) {
        submitter = new SharedSubmitter(
                (call, answer) -> {
                    var unused = group.apply(call).thenAcceptAsync(reply -> onReply(answer, reply), POLLS);
                    return () -> {};
                },
                System::nanoTime,
                this::pollBy);
    }

    /** The listener is called under the lock, so it should only pass the answer on. */
    synchronized void submit(SharedRequest request, Consumer<SharedAnswer> listener) {
        submitter.submit(request, listener);
    }

    private synchronized void onReply(Consumer<OmsReply> answer, OmsReply reply) {
        answer.accept(reply);
    }

    private synchronized void pollBy(long dueNs) {
        long nowNs = System.nanoTime();
        long waitNs = Math.max(0, dueNs - nowNs);
        if (nextPoll != null && nextPollNs - (nowNs + waitNs) <= 0) {
            return;
        }
        if (nextPoll != null) {
            nextPoll.cancel(false);
        }
        nextPollNs = nowNs + waitNs;
        nextPoll = POLLS.schedule(this::poll, waitNs, TimeUnit.NANOSECONDS);
    }

    private synchronized void poll() {
        nextPoll = null;
        submitter.poll(System.nanoTime());
    }
}
