package io.kestrel.platform.real;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.platform.ComputeWorker;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ComputeLaneTest {
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final EventLoop loop = EventLoop.client("test", Tls.NONE, failure::complete);
    private final ComputeWorker worker = loop.call(() -> loop.computeWorker("compute"));

    @AfterEach
    void close() {
        loop.close();
    }

    @Test
    void theLoopRunsWhileAJobDoesAndHearsOfItsEnd() {
        CompletableFuture<Integer> input = new CompletableFuture<>();
        CompletableFuture<String> heard = new CompletableFuture<>();
        loop.execute(() -> worker.call(
                input::join,
                result ->
                        heard.complete(result + " on " + Thread.currentThread().getName())));

        assertThat(loop.call(worker::isIdle)).isFalse();
        input.complete(7);

        assertThat(heard.join()).isEqualTo("7 on test");
        assertThat(loop.call(worker::isIdle)).isTrue();
    }

    @Test
    void awaitShowsWhatEveryJobDidAndRunsNoCallback() {
        List<Integer> written = new ArrayList<>();
        List<String> callbacks = new ArrayList<>();

        List<Integer> seen = loop.call(() -> {
            IntStream.range(0, 1_000).forEach(job -> worker.run(() -> written.add(job), () -> callbacks.add("done")));
            worker.await();
            assertThat(callbacks).isEmpty();
            return List.copyOf(written);
        });

        assertThat(seen).hasSize(1_000).isSorted();
    }

    @Test
    void aJobThatThrowsStopsTheLoopAndNeverGivesItsStateBack() {
        IllegalStateException broken = new IllegalStateException("broken");

        loop.execute(() -> worker.run(
                () -> {
                    throw broken;
                },
                () -> {}));

        assertThat(failure.join()).isSameAs(broken);
        loop.awaitEnd();
        assertThat(worker.isIdle()).isFalse();
    }
}
