package io.kestrel.lab.bench;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.client.Waiting;
import io.kestrel.config.NodeConfig;
import io.kestrel.lab.check.CheckedRecord;
import io.kestrel.lab.check.RunRecord;
import io.kestrel.lab.check.SurgeCost;
import io.kestrel.lab.csv.TableWriter;
import io.kestrel.lab.load.Load;
import io.kestrel.lab.load.LoadProgress;
import io.kestrel.lab.load.Share;
import io.kestrel.lab.tape.Funding;
import io.kestrel.lab.tape.Tape;
import io.kestrel.lab.tape.TapeFile;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.protocol.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Starts a fresh cluster, plays a tape on it while a script deals faults, and then checks everything: every node is
 * back, the cluster verifies, and each line of the clients' record is right. Benchmarks, the demo and drills are trials.
 */
public final class Trial {
    private static final Duration RECOVERY = Duration.ofMinutes(2);
    private static final long LAST_SECOND_US = 1_000_000;

    private final ScratchCluster scratch;
    private final Cluster cluster;
    private final Tape tape;
    private final Consumer<String> log;
    private Funding funding = Funding.AMPLE;
    private Set<Outcome> allowed = Set.of();
    private Script script = scene -> {};
    private int threads;
    private Duration warmUp = Duration.ZERO;

    private boolean endsWithScript;
    private boolean losesLogins;
    private @Nullable Path recordFolder;

    /**
     * What a trial found, all of it checked.
     *
     * @param before with {@code after}: the cluster as the tape began, and once it had recovered and been verified
     */
    public record Findings(
            CheckedRecord record,
            Load.Played played,
            List<TrialScene.Mark> faults,
            CpuMeter cpu,
            ThreadMeter threads,
            ClusterStatus before,
            ClusterStatus after,
            Optional<Stages> stages) {}

    public Trial(ScratchCluster scratch, Tape tape, Consumer<String> log) {
        this.scratch = scratch;
        this.cluster = scratch.cluster();
        this.tape = tape;
        this.log = log;
    }

    public Trial funding(Funding deposits) {
        funding = deposits;
        return this;
    }

    /** Refusals that the script provokes. Any other refusal of a funded request fails the trial. Requests are shed only if these allow it. */
    public Trial allow(Set<Outcome> refusals) {
        allowed = Set.copyOf(refusals);
        return this;
    }

    /** For a script that restores or forces an admission. In any other, no reconnect may be refused as superseded. */
    public Trial losingLogins() {
        losesLogins = true;
        return this;
    }

    /** The script must leave every node running. The trial waits for it, also after the tape has ended. */
    public Trial script(Script faults) {
        script = faults;
        return this;
    }

    /** Cuts the tape short once the script has returned. */
    public Trial endWithScript() {
        endsWithScript = true;
        return this;
    }

    /** See {@link Load.Options}. */
    public Trial threads(int count) {
        threads = count;
        return this;
    }

    /** See {@link Load.Options}. */
    public Trial warmUp(Duration length) {
        warmUp = length;
        return this;
    }

    /** Writes the record, and the tape as {@code tape.csv}, before checking them. */
    public Trial saveIn(@Nullable Path folder) {
        if (folder != null) {
            RunRecord.prepare(folder);
        }
        recordFolder = folder;
        return this;
    }

    /** If it throws, the nodes' logs are kept. */
    public Findings run() throws IOException {
        try {
            return runAndCheck();
        } catch (IOException | RuntimeException e) {
            if (!scratch.isClosing()) {
                log.accept("The nodes' logs are kept in " + scratch.keepLogs());
            }
            throw e;
        }
    }

    private Findings runAndCheck() throws IOException {
        Load.Options options = new Load.Options(
                funding, true, false, Share.WHOLE, threads, warmUp, allowed.containsAll(SurgeCost.REFUSALS));
        log.accept("Starting " + cluster.config().nodes().size() + " processes in " + scratch.folder() + " ("
                + Files.getFileStore(scratch.folder()).type() + ")");
        Waiting.forResult(scratch.inBackground("up", () -> scratch.release().up(cluster)));
        ClusterStatus before = cluster.status();
        log.accept("Depositing and connecting");
        Director director = new Director(before);
        Load.Played played = Load.play(cluster, tape, options, director);
        Waiting.forResult(director.scriptEnd);
        save(played.record());
        if (!losesLogins && played.progress().retakes() > 0) {
            throw new KestrelException(played.progress().retakes() + Load.RETAKEN);
        }
        awaitRecovery();
        log.accept("Verifying the cluster");
        scratch.release().verify(cluster, finding -> log.accept("  " + finding));
        ClusterStatus after = cluster.status();
        Optional<Stages> stages = Stages.of(cluster, after, played.startNs());
        log.accept("Checking every answer, result, trade and balance against a reference matcher");
        CheckedRecord record = CheckedRecord.check(tape, played.record(), funding, allowed);
        return new Findings(
                record,
                played,
                requireNonNull(director.scene).marks(),
                requireNonNull(director.cpu),
                requireNonNull(director.threadMeter),
                before,
                after,
                stages);
    }

    private void save(RunRecord record) throws IOException {
        if (recordFolder != null) {
            record.write(recordFolder);
            try (TableWriter out = TableWriter.create(recordFolder.resolve("tape.csv"), TapeFile.COLUMNS)) {
                TapeFile.write(tape, out);
            }
        }
    }

    private void awaitRecovery() throws IOException {
        for (NodeConfig node : cluster.config().nodes()) {
            NodeProcess process = cluster.process(node.name());
            boolean settled = Await.until(
                    RECOVERY,
                    () -> !process.isRunning()
                            || cluster.status().node(node.name()).isHealthy());
            if (!process.isRunning()) {
                throw process.exited();
            }
            if (!settled) {
                ClusterStatus.NodeState state = cluster.status().node(node.name());
                throw new KestrelException(node.name() + " is still " + state.role() + " after " + RECOVERY.toSeconds()
                        + " s: " + state.note());
            }
        }
    }

    private final class Director implements Load.Observer {
        private final ClusterStatus before;
        private CompletableFuture<Boolean> scriptEnd = new CompletableFuture<>();
        private @Nullable TrialScene scene;
        private @Nullable CpuMeter cpu;
        private @Nullable ThreadMeter threadMeter;

        Director(ClusterStatus before) {
            this.before = before;
        }

        @Override
        public void onStarted(long startNs, List<ProcessHandle> players) {
            TrialScene started = new TrialScene(cluster, scratch.release(), startNs, log);
            scene = started;
            scriptEnd = scratch.inBackground("script", () -> script.run(started));
            cpu = new CpuMeter(cluster, players);
            cpu.sample(0);
            threadMeter = new ThreadMeter(before, players);
        }

        @Override
        public void onWarning(String warning) {
            if (!scratch.isClosing()) {
                log.accept("Note: " + warning);
            }
        }

        @Override
        public boolean hasSeenEnough() {
            return endsWithScript && scriptEnd.isDone();
        }

        @Override
        public void onProgress(LoadProgress progress) {
            if (scriptEnd.isCompletedExceptionally()) {
                Waiting.forResult(scriptEnd);
            }
            requireNonNull(cpu).sample(progress.tapeUs());
            sampleThreads(requireNonNull(threadMeter), progress.tapeUs());
            log.accept(progress.toString());
        }

        /** Only as the measured time begins and ends, since each sample reads a thousand files. */
        private void sampleThreads(ThreadMeter meter, long tapeUs) {
            long dueUs =
                    meter.samples() == 0 ? TimeUnit.MICROSECONDS.convert(warmUp) : tape.lengthUs() - LAST_SECOND_US;
            if (meter.samples() < 2 && tapeUs >= dueUs) {
                meter.sample();
            }
        }
    }
}
