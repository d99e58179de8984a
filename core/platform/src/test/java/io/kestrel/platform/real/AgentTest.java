package io.kestrel.platform.real;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.platform.Agent;
import io.kestrel.platform.Link;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class AgentTest {
    /** Answers each frame once a job for it has ended, as a follower does. */
    private static final class Follower extends Recorder {
        final List<String> threads = new CopyOnWriteArrayList<>();
        final Agent agent;
        volatile CompletableFuture<Boolean> disk = CompletableFuture.completedFuture(true);

        Follower(Loopback net) {
            agent = net.server.call(() -> net.server.agent("log"));
            net.listen(net.server, Link.MAX_FRAME_BYTES, this);
        }

        @Override
        public void onOpen(Link link) {
            agent.attend(link);
            super.onOpen(link);
        }

        @Override
        public void onFrame(Link link, DirectBuffer frame) {
            threads.add(Thread.currentThread().getName());
            byte number = frame.getByte(0);
            agent.call(() -> disk.join(), synced -> {
                threads.add(Thread.currentThread().getName());
                link.send(new UnsafeBuffer(new byte[] {number}));
            });
            super.onFrame(link, frame);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itReadsSyncsAndAnswersWhileTheLoopWorksAside(boolean tls, @TempDir Path folder) throws IOException {
        Tls node = tls ? new Certificates(folder).node("127.0.0.1") : Tls.NONE;
        try (Loopback net = new Loopback(node, node)) {
            Follower follower = new Follower(net);
            Recorder leader = net.connect(Loopback.NODE);
            Link link = leader.awaitOpen();
            CompletableFuture<Boolean> applying = new CompletableFuture<>();
            CompletableFuture<Boolean> applied = new CompletableFuture<>();
            net.server.execute(() -> net.server.add(nowNs -> {
                follower.agent.aside(() -> {
                    applying.complete(true);
                    applied.join();
                });
                return false;
            }));
            applying.join();

            for (int number = 0; number < 20; number++) {
                send(net, link, number);
                assertThat(leader.awaitFrame()).containsExactly(number);
            }

            applied.complete(true);
            assertThat(follower.threads).hasSize(40).containsOnly("server-log");
        }
    }

    @Test
    void whileAJobIsStuckTheLoopReadsAndSeesTheLinkClose() throws IOException {
        try (Loopback net = new Loopback()) {
            Follower follower = new Follower(net);
            follower.disk = new CompletableFuture<>();
            Link link = net.connect(Loopback.NODE).awaitOpen();

            for (int number = 0; number < 20; number++) {
                send(net, link, number);
                assertThat(follower.awaitFrame()).containsExactly(number);
            }
            net.client.execute(link::close);

            assertThat(follower.awaitClose()).startsWith("closed by");
            follower.disk.complete(true);
        }
    }

    @Test
    void itNeverRunsBesideTheLoopAndKeepsTheOrder() throws IOException {
        try (Loopback net = new Loopback()) {
            Follower follower = new Follower(net);
            AtomicBoolean running = new AtomicBoolean();
            Runnable alone = () -> {
                assertThat(running.getAndSet(true)).isFalse();
                for (long startNs = System.nanoTime(); System.nanoTime() - startNs < 20_000; ) {
                    Thread.onSpinWait();
                }
                running.set(false);
            };
            net.server.execute(() -> {
                follower.agent.setErrand(nowNs -> {
                    alone.run();
                    return true;
                });
                net.server.add(nowNs -> {
                    alone.run();
                    return false;
                });
            });
            Recorder leader = net.connect(Loopback.NODE);
            Link link = leader.awaitOpen();

            for (int round = 0; round < 200; round++) {
                for (int number = 0; number < 10; number++) {
                    send(net, link, number);
                }
                for (int number = 0; number < 10; number++) {
                    assertThat(leader.awaitFrame()).containsExactly(number);
                }
            }
            assertThat(net.failure).isNotDone();
        }
    }

    @Test
    void aJobThatThrowsStopsTheProgramAndNoLaterOneRuns() throws IOException {
        AtomicBoolean ranLater = new AtomicBoolean();
        try (Loopback net = new Loopback()) {
            Agent agent = net.server.call(() -> net.server.agent("log"));
            net.server.execute(() -> {
                agent.run(
                        () -> {
                            throw new IOException("the sync failed");
                        },
                        () -> {});
                agent.run(() -> ranLater.set(true), () -> {});
            });
            assertThat(requireNonNull(net.failure.join())).hasMessage("the sync failed");
        }
        assertThat(ranLater).isFalse();
    }

    @Test
    void aDeadlineWakesTheLoopBeforeItsTick() throws IOException {
        try (Loopback net = new Loopback()) {
            long[] lastNs = {System.nanoTime() - TimeUnit.SECONDS.toNanos(1)};
            int[] early = {0};
            net.server.execute(() -> net.server.add(nowNs -> {
                early[0] += nowNs - lastNs[0] < 1_000_000 ? 1 : 0;
                lastNs[0] = nowNs;
                net.server.wakeBy(nowNs + 200_000);
                return false;
            }));
            Loopback.awaitTurns(net.server, 200);

            assertThat(net.server.call(() -> early[0])).isGreaterThan(20);
        }
    }

    private static void send(Loopback net, Link link, int number) {
        net.client.execute(() -> link.send(new UnsafeBuffer(new byte[] {(byte) number})));
    }
}
