package io.kestrel.platform.real;

import static io.kestrel.platform.real.Loopback.TRADER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.platform.DutyCycle;
import io.kestrel.platform.Link;
import io.kestrel.platform.Worker;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EventLoopTest {
    private final Loopback net = new Loopback();
    private final EventLoop loop = net.server;
    private final RuntimeException bug = new IllegalStateException("planted");

    @AfterEach
    void close() throws IOException {
        net.close();
    }

    @Test
    void jobsRunInOrderOffTheLoopAndReportOnIt() {
        List<String> events = new CopyOnWriteArrayList<>();
        CompletableFuture<Boolean> done = new CompletableFuture<>();
        loop.execute(() -> {
            Worker worker = loop.worker("disk");
            for (int i = 0; i < 2; i++) {
                int job = i;
                worker.call(
                        () -> job + " " + Thread.currentThread().getName(),
                        where -> events.add(where + " " + Thread.currentThread().getName()));
            }
            worker.run(() -> {}, () -> done.complete(true));
        });
        done.join();
        assertThat(events).containsExactly("0 server-disk server", "1 server-disk server");
    }

    @Test
    void aWorkersThreadStartsBeforeTheLoopCanHaveACoreToItself() {
        loop.call(() -> loop.worker("unused"));

        assertThat(Thread.getAllStackTraces().keySet())
                .extracting(Thread::getName)
                .contains("server-unused");
    }

    @Test
    void aJobThatHangsShowsUntilItEnds() {
        CompletableFuture<Boolean> begun = new CompletableFuture<>();
        CompletableFuture<Boolean> released = new CompletableFuture<>();
        CompletableFuture<Long> afterwardsNs = new CompletableFuture<>();
        loop.execute(() -> loop.worker("disk")
                .call(
                        () -> begun.complete(true) && released.join(),
                        ended -> afterwardsNs.complete(loop.longestJobNs())));
        begun.join();

        long duringNs = loop.call(loop::longestJobNs);
        released.complete(true);

        assertThat(duringNs).isPositive();
        assertThat(afterwardsNs.join()).isZero();
    }

    @Test
    void aDozingLoopTicksSeldomUntilItIsRoused() {
        List<Long> turnsNs = new CopyOnWriteArrayList<>();
        loop.execute(() -> loop.add(nowNs -> !turnsNs.add(nowNs)));

        assertThat(middleGapNs(true, turnsNs)).isGreaterThan(EventLoop.DOZING_TICK_NS * 4 / 5);
        assertThat(middleGapNs(false, turnsNs)).isLessThan(EventLoop.DOZING_TICK_NS * 4 / 5);
    }

    private long middleGapNs(boolean dozing, List<Long> turnsNs) {
        loop.call(() -> {
            loop.doze(dozing);
            turnsNs.clear();
            return true;
        });
        while (turnsNs.size() <= 20) {
            LockSupport.parkNanos(DutyCycle.TICK_NS);
        }
        return IntStream.range(0, 20)
                .mapToLong(i -> turnsNs.get(i + 1) - turnsNs.get(i))
                .sorted()
                .toArray()[10];
    }

    @Test
    void closingDoesNotWaitForALookUpThatHangs() {
        CompletableFuture<Boolean> started = new CompletableFuture<>();
        CompletableFuture<Boolean> answer = new CompletableFuture<>();
        loop.execute(
                () -> loop.abandonedWorker("dns").call(() -> started.complete(true) && answer.join(), found -> {}));
        started.join();
        long startNs = System.nanoTime();

        loop.close();
        loop.awaitEnd();

        assertThat(System.nanoTime() - startNs).isLessThan(5_000_000_000L);
        answer.complete(true);
    }

    @Test
    void aFailedJobEndsTheLoopAndNoLaterJobRuns() {
        List<String> events = new CopyOnWriteArrayList<>();
        loop.execute(() -> {
            Worker worker = loop.worker("disk");
            worker.run(
                    () -> {
                        throw new IOException("sync failed");
                    },
                    () -> events.add("synced"));
            worker.run(() -> events.add("renamed"), () -> {});
        });
        loop.awaitEnd();
        assertThat(net.failure.join()).hasMessage("sync failed");
        assertThat(events).isEmpty();
        assertThatThrownBy(() -> loop.call(() -> 1)).hasMessageContaining("has ended");
    }

    @Test
    void aFailedDutyCycleEndsTheLoop() {
        loop.execute(() -> loop.add(nowNs -> {
            throw bug;
        }));
        assertThat(net.failure.join()).isSameAs(bug);
        loop.awaitEnd();
    }

    @Test
    void aListenerThatFailsSendsNothingOfItsLastTurn() {
        net.listen(loop, 100, new Recorder() {
            @Override
            public void onFrame(Link link, DirectBuffer frame) {
                link.send(frame);
                throw bug;
            }
        });
        Recorder client = net.connect(Loopback.NODE);
        Link link = client.awaitOpen();
        net.client.execute(() -> link.send(new UnsafeBuffer(new byte[1])));

        assertThat(net.failure.join()).isSameAs(bug);
        client.awaitClose();
        assertThat(client.heardNothing()).isTrue();
    }

    @Test
    void aCrowdIsAnsweredAFewAtATimeAndEachCallersFramesTogether() {
        Recorder server = net.listen();
        List<Link> callers = new ArrayList<>();
        for (int i = 0; i < 300; i++) {
            net.connect(Loopback.NODE).awaitOpen();
            callers.add(server.awaitOpen());
        }
        Set<Long> queuedBytes = new HashSet<>();
        List<Long> waitingAtEachTurn = new ArrayList<>();
        CompletableFuture<Boolean> done = new CompletableFuture<>();

        loop.execute(() -> {
            for (int frames = 0; frames < 2; frames++) {
                callers.forEach(link -> link.send(new UnsafeBuffer(new byte[6])));
            }
            loop.add(nowNs -> {
                if (!done.isDone()) {
                    callers.forEach(link -> queuedBytes.add(link.queuedBytes()));
                    waitingAtEachTurn.add(callers.stream()
                            .filter(link -> link.queuedBytes() > 0)
                            .count());
                    if (waitingAtEachTurn.contains(0L)) {
                        done.complete(true);
                    }
                }
                return false;
            });
        });
        done.join();

        assertThat(queuedBytes).containsExactlyInAnyOrder(20L, 0L);
        assertThat(waitingAtEachTurn).startsWith(300L);
        for (int turn = 1; turn < waitingAtEachTurn.size(); turn++) {
            assertThat(waitingAtEachTurn.get(turn - 1) - waitingAtEachTurn.get(turn))
                    .isBetween(1L, 20L);
        }
    }

    @Test
    void aCallThrowsToItsCallerAndTheLoopGoesOn() {
        assertThatThrownBy(() -> loop.call(() -> {
                    throw bug;
                }))
                .isSameAs(bug);
        assertThat(loop.call(() -> 7)).isEqualTo(7);
    }

    @Test
    void whatArrivedDuringAPauseIsReadBeforeTheDutyCyclesRun() throws IOException {
        Recorder server = net.listen();
        try (RawPeer peer = net.dialRaw()) {
            peer.logIn(Keys.format(TRADER));
            server.awaitOpen();
            CompletableFuture<Boolean> heardFirst = new CompletableFuture<>();
            loop.call(() -> {
                peer.send(new byte[1]);
                LockSupport.parkNanos(20 * DutyCycle.TICK_NS);
                loop.add(nowNs -> heardFirst.complete(!server.heardNothing()));
                return true;
            });
            assertThat(heardFirst.join()).isTrue();
        }
    }

    @Test
    void aPeersTextCannotForgeALogLine() {
        assertThat(ServerLog.oneLine("a\nb\u001b[2J")).isEqualTo("a?b?[2J");
    }
}
