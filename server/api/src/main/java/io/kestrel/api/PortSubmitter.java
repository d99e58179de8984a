package io.kestrel.api;

import io.kestrel.gateway.session.submit.SharedSubmitter;
import io.kestrel.protocol.shared.SharedAnswer;
import io.kestrel.protocol.shared.SharedRequest;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a {@link SharedSubmitter} on the sockets' thread, so that only whole calls pass between threads. */
final class PortSubmitter {
    private final ScheduledExecutorService port;
    private final SharedSubmitter submitter;
    private @Nullable Future<?> nextPoll;
    private long nextPollNs;

    PortSubmitter(OrderLink link, ScheduledExecutorService port) {
        this.port = port;
        submitter = new SharedSubmitter(
                (call, answer) -> {
                    var unused = link.call(call).thenAcceptAsync(answer, port);
                    // The link gives it up at about the same time.
                    return () -> {};
                },
                System::nanoTime,
                this::pollBy);
    }

    void submit(SharedRequest request, Consumer<SharedAnswer> listener) {
        submitter.submit(request, listener);
    }

    private void pollBy(long dueNs) {
        long nowNs = System.nanoTime();
        long waitNs = Math.max(0, dueNs - nowNs);
        if (nextPoll != null && nextPollNs - (nowNs + waitNs) <= 0) {
            return;
        }
        if (nextPoll != null) {
            nextPoll.cancel(false);
        }
        nextPollNs = nowNs + waitNs;
        nextPoll = port.schedule(this::poll, waitNs, TimeUnit.NANOSECONDS);
    }

    private void poll() {
        nextPoll = null;
        submitter.poll(System.nanoTime());
    }
}
