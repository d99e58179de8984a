package io.kestrel.lab.load;

import io.kestrel.client.KestrelException;
import io.kestrel.lab.check.RunRecord;
import io.kestrel.lab.check.Waits;
import io.kestrel.lab.load.Scoreboard.Counter;
import io.kestrel.lab.tape.Funding;
import io.kestrel.lab.tape.HoldingKeys;
import io.kestrel.lab.tape.Tape;
import io.kestrel.lab.tape.TapeIndex;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.Threads;
import io.kestrel.operations.Together;
import io.kestrel.operations.verify.Drain;
import io.kestrel.platform.DutyCycle;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** One playing of a tape: deposit, connect, send each request when it is due, and wait until everything has drained. */
public final class Load {
    /** Ends a warning, which only a restore, a forced admission or another client should cause. */
    public static final String RETAKEN =
            " reconnects were refused as superseded, and their accounts were taken over again";

    /** How long a load waits while nothing moves. */
    static final Duration PATIENCE = Duration.ofMinutes(2);

    /** Lanes look at the scoreboard once a tick, so the clock begins a little after they are told. */
    private static final Duration LEAD = Duration.ofNanos(4 * DutyCycle.TICK_NS);

    private static final Duration POLL = Duration.ofMillis(10);
    private static final long REPORT_EVERY_US = 1_000_000;

    /** Time for a new end to reach the scoreboard before any lane has passed it. */
    private static final long CUT_AHEAD_US = 2_000_000;

    /**
     * How to play.
     *
     * @param threads sending threads in all; zero to suit the tape's rate and the machine
     * @param warmUp the start of the tape, which is left out of the lag
     * @param mayBeShed whether an overload may refuse requests, which otherwise wait however long it takes
     */
    public record Options(
            Funding funding,
            boolean record,
            boolean inOrder,
            Share share,
            int threads,
            Duration warmUp,
            boolean mayBeShed) {
        public Options(Funding funding, boolean record, boolean inOrder, Share share, int threads, Duration warmUp) {
            this(funding, record, inOrder, share, threads, warmUp, false);
        }

        public Options {
            if (inOrder && share.of() > 1) {
                throw new IllegalArgumentException("--in-order cannot be played in shares");
            }
            if (threads < 0 || threads > 1_024) {
                throw new IllegalArgumentException("--threads must be from 1 to 1024, not " + threads);
            }
        }
    }

    /** Hears the load, on the thread that runs it. */
    public interface Observer {
        /** The tape's clock began at this {@link System#nanoTime}. */
        void onStarted(long startNs, List<ProcessHandle> players);

        /** Once a second. What it throws ends the load. */
        void onProgress(LoadProgress progress);

        /** Trouble that does not end the load. This may come on any thread. */
        default void onWarning(String warning) {
            System.err.println("kestrel: " + warning);
        }

        /** Whether to end early. The tape itself is then cut, a moment ahead. Not for shares, or playing in order. */
        default boolean hasSeenEnough() {
            return false;
        }
    }

    /**
     * What a load saw.
     *
     * @param record has only the answers, unless the load was recording
     * @param lag how late the generator itself sent the requests; it is part of every wait
     */
    public record Played(RunRecord record, LoadProgress progress, Waits lag, Samples samples, long startNs) {}

    private final Cluster cluster;
    private final Options options;
    private final Observer observer;
    private final Players players;
    private final Scoreboard scoreboard;
    private final StreamRecorder recorder;
    private long reportedUs;

    private Load(Cluster cluster, Options options, Observer observer, Players players, StreamRecorder recorder) {
        this.cluster = cluster;
        this.options = options;
        this.observer = observer;
        this.players = players;
        this.scoreboard = players.scoreboard();
        this.recorder = recorder;
    }

    public static Played play(Cluster cluster, Tape tape, Options options, Observer observer) throws IOException {
        Share share = options.share();
        var held = Together.start(() -> HoldingKeys.on(tape));
        TapeIndex index = new TapeIndex(tape);
        int[] accounts = IntStream.of(index.accounts()).filter(share::has).toArray();
        long[] holdings = held.await();
        BackOffice office = new BackOffice(cluster);
        office.requireKnown(holdings);
        long requestsBefore = office.requestsSoFar();
        if (options.record() && requestsBefore > 0) {
            throw new IllegalArgumentException("--record needs a cluster that has never traded, and this one has had "
                    + requestsBefore + " requests");
        }
        long[] ownHoldings = LongStream.of(holdings)
                .filter(holding -> share.has(HoldingKeys.account(holding)))
                .toArray();
        office.deposit(ownHoldings, options.funding(), requestsBefore);

        RunRecord record = new RunRecord();
        boolean recording = options.record() && share.isFirst();
        try (Players players = new Players(tape, index, accounts, options)) {
            LoadProgress progress;
            try (StreamRecorder recorder =
                    new StreamRecorder(cluster, players.scoreboard(), record, observer::onWarning)) {
                Load load = new Load(cluster, options, observer, players, recorder);
                if (recording) {
                    recorder.start();
                }
                load.connect(accounts.length);
                if (!options.warmUp().isZero()) {
                    // The load is timed, and moving the tape later would add tens of milliseconds to some trades'
                    // waits.
                    System.gc();
                }
                load.trade(tape);
                if (share.of() > 1 && share.isFirst()) {
                    load.awaitOtherShares(office, requestsBefore + tape.rows(), tape.lengthUs());
                }
                load.drain(recording);
                progress = load.progress();
            }
            players.complaint().lines().forEach(observer::onWarning);
            if (progress.retakes() > 0) {
                observer.onWarning(progress.retakes() + RETAKEN);
            }
            Waits lag = players.finish(record.answers());
            if (recording) {
                office.readBalances(HoldingKeys.on(tape), record.balances());
            }
            return new Played(
                    record,
                    progress,
                    lag,
                    players.samples(),
                    players.scoreboard().startNs());
        }
    }

    private void connect(int accounts) throws IOException {
        players.start(cluster);
        await(() -> {
            long connected = scoreboard.total(Counter.CONNECTED);
            return connected == accounts ? "" : accounts - connected + " of " + accounts + " accounts to log on";
        });
    }

    private void trade(Tape tape) throws IOException {
        Duration lead = options.share()
                .start()
                .map(start -> Duration.between(Instant.now(), start))
                .orElse(LEAD);
        if (lead.isNegative()) {
            throw new KestrelException("--start-at passed " + lead.negated().toMillis()
                    + " ms before this share was ready; nothing was sent");
        }
        long startNs = System.nanoTime() + lead.toNanos();
        scoreboard.start(startNs, TimeUnit.MICROSECONDS.convert(options.warmUp()));
        Threads.sleep(lead);
        observer.onStarted(startNs, players.handles());
        long requests = players.requests();
        await(() -> {
            LoadProgress now = progress();
            if (!isCut() && observer.hasSeenEnough()) {
                scoreboard.endAt(now.tapeUs() + CUT_AHEAD_US);
                tape.endAt(scoreboard.endUs());
            }
            if (now.answered() >= Math.min(requests, tape.rows())) {
                return "";
            }
            // A gap in the tape is no stall.
            boolean idle = now.answered() == now.sent() && !options.inOrder();
            return idle
                    ? "the request due after " + now.tapeUs() + " us"
                    : "an answer after " + now.answered() + " of " + requests;
        });
    }

    private boolean isCut() {
        return scoreboard.endUs() != Long.MAX_VALUE;
    }

    private void awaitOtherShares(BackOffice office, long requests, long lengthUs) throws IOException {
        await(() -> {
            long tapeUs = progress().tapeUs();
            if (tapeUs < lengthUs) {
                return "the tape's end after " + tapeUs + " us";
            }
            long missing = requests - office.requestsSoFar();
            return missing <= 0 ? "" : missing + " requests of the other shares";
        });
    }

    private void drain(boolean recording) throws IOException {
        if (cluster.config().sites().hasStandby()) {
            try (Cluster both = cluster.spanningSites()) {
                drain(new Drain(both, PATIENCE), recording);
            }
        } else {
            drain(new Drain(cluster, PATIENCE), recording);
        }
    }

    private void drain(Drain drain, boolean recording) throws IOException {
        await(() -> drain.poll() ? "" : drain.waitingFor());
        for (String stream : recording ? drain.published() : List.<String>of()) {
            await(() -> {
                long lastId = recorder.lastId(stream);
                return lastId >= drain.end(stream) ? "" : "ID " + (lastId + 1) + " of " + stream + " to be read";
            });
        }
    }

    /** Says what is still awaited, or nothing when all is done. Any change in the words counts as progress. */
    @FunctionalInterface
    private interface Outstanding {
        String describe() throws IOException;
    }

    private void await(Outstanding outstanding) throws IOException {
        String before = "";
        long movedNs = 0;
        for (String now = outstanding.describe(); !now.isEmpty(); now = outstanding.describe()) {
            if (!now.equals(before)) {
                before = now;
                movedNs = System.nanoTime();
            } else if (System.nanoTime() - movedNs > PATIENCE.toNanos()) {
                throw new KestrelException(("no progress for " + PATIENCE.toSeconds() + " s, waiting for " + now + "\n"
                                + players.complaint())
                        .strip());
            }
            players.requireAlive();
            recorder.requireHealthy();
            LoadProgress progress = progress();
            if (progress.tapeUs() / REPORT_EVERY_US > reportedUs / REPORT_EVERY_US) {
                reportedUs = progress.tapeUs();
                observer.onProgress(progress);
            }
            Threads.sleep(POLL);
        }
    }

    private LoadProgress progress() {
        if (!scoreboard.isStarted()) {
            return LoadProgress.NONE;
        }
        long answered = scoreboard.total(Counter.ANSWERED);
        return new LoadProgress(
                TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - scoreboard.startNs()),
                scoreboard.total(Counter.SENT),
                answered,
                scoreboard.total(Counter.REFUSED),
                recorder.seen("results"),
                recorder.seen("trades"),
                scoreboard.total(Counter.DISCONNECTS),
                scoreboard.total(Counter.RETAKES));
    }
}
