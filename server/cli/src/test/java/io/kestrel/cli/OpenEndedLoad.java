package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.KestrelException;
import io.kestrel.lab.check.CheckedRecord;
import io.kestrel.lab.check.RulesStart;
import io.kestrel.lab.load.Load;
import io.kestrel.lab.load.LoadProgress;
import io.kestrel.lab.load.Share;
import io.kestrel.lab.tape.Funding;
import io.kestrel.lab.tape.Generator;
import io.kestrel.lab.tape.Tape;
import io.kestrel.lab.tape.Workload;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.protocol.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Accounts 1 to 16 send requests of every kind in the background, until a test has seen enough and checks them all. */
final class OpenEndedLoad implements Load.Observer, AutoCloseable {
    private static final long FIRST_GAP_US = 25;
    private static final long LATER_GAP_US = 1_000;
    private static final int LATER_REQUESTS = 1_200_000;

    private final Tape tape = new Tape();
    private final CompletableFuture<Load.Played> played = new CompletableFuture<>();
    private volatile long answered;
    private volatile boolean finishing;
    private volatile boolean closed;

    // On the JVM's clock: when every group was last seen before its fifth rules, and when all were first seen under
    // them.
    private volatile OptionalLong oldRulesNs = OptionalLong.empty();
    private volatile OptionalLong newRulesNs = OptionalLong.empty();

    /** Returns once the first requests, which come quickly, are answered. A thousand a second follow. */
    OpenEndedLoad(TestCluster local, int firstRequests) throws IOException {
        Tape rows = Generator.generate(
                new Workload(Workload.Mix.QUOTING, firstRequests + LATER_REQUESTS, 1, 0, 4, 16, false, 1));
        Request request = new Request();
        long dueUs = 0;
        for (int row = 0; row < rows.rows(); row++) {
            tape.add(dueUs, rows.get(row, request));
            dueUs += row < firstRequests ? FIRST_GAP_US : LATER_GAP_US;
        }
        new Thread(() -> play(local), "load").start();
        Cluster cluster = local.open();
        new Thread(() -> watchRules(cluster), "rules").start();
        awaitMoreAnswers(firstRequests);
    }

    void awaitMoreAnswers(int count) throws IOException {
        long wanted = answered + count;
        Await.until(TestCluster.PATIENCE.multipliedBy(3), () -> answered >= wanted || played.isDone());
        assertThat(played).isNotDone();
        assertThat(answered).isGreaterThanOrEqualTo(wanted);
    }

    /** Checks every answer, result, trade and balance against the reference matcher. */
    void finishAndCheck() {
        finishing = true;
        RulesStart start = new RulesStart(onTape(oldRulesNs, Long.MIN_VALUE), onTape(newRulesNs, Long.MAX_VALUE));
        CheckedRecord.check(tape, played.join().record(), Funding.AMPLE, Set.of(), start);
        assertThat(played.join().progress().retakes()).isZero();
    }

    private long onTape(OptionalLong timeNs, long otherwise) {
        long startNs = played.join().startNs();
        return timeNs.isEmpty() ? otherwise : TimeUnit.NANOSECONDS.toMicros(timeNs.getAsLong() - startNs);
    }

    private void watchRules(Cluster cluster) {
        try (cluster) {
            while (!played.isDone() && newRulesNs.isEmpty()) {
                readRules(cluster);
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
            }
        }
    }

    private void readRules(Cluster cluster) {
        long askedNs = System.nanoTime();
        try {
            List<Integer> versions = cluster.venue().within(Duration.ofSeconds(1)).groups().stream()
                    .map(group -> group.venue().rulesVersion())
                    .toList();
            if (versions.stream().allMatch(version -> version < 5)) {
                oldRulesNs = OptionalLong.of(askedNs);
            } else if (versions.stream().allMatch(version -> version >= 5)) {
                newRulesNs = OptionalLong.of(System.nanoTime());
            }
        } catch (KestrelException noLeader) {
            // The next round asks again.
        }
    }

    @Override
    public void onStarted(long startNs, List<ProcessHandle> players) {}

    @Override
    public void onProgress(LoadProgress progress) {
        if (closed) {
            throw new CancellationException();
        }
        answered = progress.answered();
    }

    @Override
    public boolean hasSeenEnough() {
        return finishing;
    }

    @Override
    public void close() {
        closed = true;
        played.handle((result, failure) -> true).join();
    }

    private void play(TestCluster local) {
        try (Cluster cluster = local.open()) {
            played.complete(Load.play(
                    cluster, tape, new Load.Options(Funding.AMPLE, true, false, Share.WHOLE, 1, Duration.ZERO), this));
        } catch (IOException | RuntimeException | Error e) {
            played.completeExceptionally(e);
        }
    }
}
