package io.kestrel.platform.real;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StallWatchTest {
    private final List<String> log = new CopyOnWriteArrayList<>();
    private final EventLoop server = EventLoop.start(
            "server",
            new EventLoop.Host(
                    Loopback.KEYS,
                    Tls.NONE,
                    1_000,
                    new ListeningSockets(),
                    log::add,
                    Throwable::printStackTrace,
                    new StallWatch(log::add)));

    @AfterEach
    void stop() {
        server.close();
    }

    @Test
    void aLoopsStallIsLoggedWhileItLastsAndWhenItEnds() {
        assertLogged("server", server::execute);
    }

    @Test
    void soIsASyncs() {
        assertLogged(
                "server-log", job -> server.execute(() -> server.agent("log").run(job::run, () -> {})));
    }

    @Test
    void soIsAWorkers() {
        assertLogged("server-files", job -> server.worker("files").run(job::run, () -> {}));
    }

    @Test
    void soIsApplyings() {
        assertLogged(
                "server-apply",
                job -> server.computeWorker("apply")
                        .call(
                                () -> {
                                    job.run();
                                    return true;
                                },
                                done -> {}));
    }

    @Test
    void workersThatMayRestAreLeftOut() {
        server.logStalls(false);
        Loopback.awaitTurns(server, 2);
        server.worker("resting").run(() -> awaitLog("server stalled for "), () -> {});

        server.execute(() -> awaitLog("server has been stalled for "));

        awaitLog("server stalled for ");
        assertThat(log).noneMatch(line -> line.startsWith("server-resting"));
    }

    private void assertLogged(String thread, Consumer<Runnable> start) {
        server.logStalls(true);
        Loopback.awaitTurns(server, 2);
        start.accept(() -> awaitLog(thread + " has been stalled for "));

        assertThat(awaitLog(thread + " stalled for "))
                .matches(".* for \\d{4,} ms, using \\d+% of a core, in .*StallWatchTest.awaitLog < .*");
    }

    private String awaitLog(String start) {
        while (true) {
            for (String line : log) {
                if (line.startsWith(start) && line.contains("StallWatchTest.awaitLog")) {
                    return line;
                }
            }
            LockSupport.parkNanos(10_000_000);
        }
    }
}
