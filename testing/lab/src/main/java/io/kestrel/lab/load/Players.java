package io.kestrel.lab.load;

import io.kestrel.lab.check.Waits;
import io.kestrel.lab.csv.CsvTable;
import io.kestrel.lab.tape.Tape;
import io.kestrel.lab.tape.TapeIndex;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.process.HostResources;
import io.kestrel.platform.real.OpenFiles;
import io.kestrel.protocol.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.agrona.collections.Int2IntHashMap;

/** Spreads a tape's accounts over enough processes for their sockets, and enough lanes for their peak. */
final class Players implements AutoCloseable {
    /** With a system call for each request, a lane that sent more would fall behind. */
    private static final int REQUESTS_PER_LANE_SECOND = 50_000;

    /** A lane writes this few accounts' sockets in a third of a millisecond, however many requests it sends. */
    private static final int FEW_ACCOUNTS = 50;

    private static final int BATCHED_REQUESTS_PER_LANE_SECOND = 400_000;

    private static final int MAX_ACCOUNTS_PER_PROCESS = 50_000;
    /** The rest are left to a cluster on the same machine. */
    private static final double SHARE_OF_CORES = 0.3;

    private static final long US_PER_SECOND = 1_000_000;

    /** A lane that falls behind in a shorter peak is late by little. */
    private static final long PEAK_US = 10_000;

    private final List<PlayerProcess> processes = new ArrayList<>();
    private final Path scoreboardFile = Files.createTempFile(Path.of("/dev/shm"), "kestrel-load-", "");
    private final CsvTable samples = new CsvTable(Samples.COLUMNS);
    private final Scoreboard scoreboard;
    private final int processCount;
    private final int laneCount;
    private final Tape tape;
    private final TapeIndex index;
    private final int[] accounts;
    private final boolean inOrder;
    private final boolean mayBeShed;

    /** Plans for the requests of {@code accounts} only. */
    Players(Tape tape, TapeIndex index, int[] accounts, Load.Options options) throws IOException {
        this.tape = tape;
        this.index = index;
        this.accounts = accounts;
        inOrder = options.inOrder();
        mayBeShed = options.mayBeShed();
        processCount = (accounts.length - 1) / socketsPerProcess() + 1;
        long rate = (long) (peakRate(tape) * ((double) requests() / Math.max(1, tape.rows())));
        long wanted = options.threads() > 0
                ? options.threads()
                : Math.min(lanesFor(rate, accounts.length), (long)
                        (HostResources.local().cores() * SHARE_OF_CORES));
        int lanes = inOrder ? 1 : (int) Math.max(1, Math.min(wanted, accounts.length));
        laneCount = ((lanes - 1) / processCount + 1) * processCount;
        scoreboardFile.toFile().deleteOnExit();
        scoreboard = new Scoreboard(scoreboardFile, laneCount);
    }

    /** Starts the processes, which then connect. */
    void start(Cluster cluster) throws IOException {
        List<Tape> lanes = split();
        for (int process = 0; process < processCount; process++) {
            Map<Integer, Tape> own = new TreeMap<>();
            for (int lane = process; lane < laneCount; lane += processCount) {
                own.put(lane, lanes.get(lane));
            }
            processes.add(new PlayerProcess(cluster, own));
        }
        processes.parallelStream().forEach(process -> process.sendTapes(scoreboardFile, laneCount, inOrder, mayBeShed));
    }

    Scoreboard scoreboard() {
        return scoreboard;
    }

    long requests() {
        return IntStream.of(accounts).mapToLong(index::requests).sum();
    }

    List<ProcessHandle> handles() {
        return processes.stream().map(PlayerProcess::handle).toList();
    }

    void requireAlive() {
        processes.forEach(PlayerProcess::requireAlive);
    }

    /** The first thing that a player complained of, if any did. */
    String complaint() {
        return processes.stream()
                .flatMap(process -> process.said().lines())
                .findFirst()
                .orElse("");
    }

    /** Disconnects, adds every answer to the table, and returns how late the requests were sent. */
    Waits finish(CsvTable answers) throws IOException {
        processes.forEach(PlayerProcess::finish);
        Histogram lagUs = Waits.histogram();
        for (PlayerProcess process : processes) {
            process.collect(answers, samples, lagUs);
        }
        return Waits.of(lagUs, lagUs.getMaxValue());
    }

    /** Complete once it has finished. */
    Samples samples() {
        return new Samples(samples);
    }

    @Override
    public void close() throws IOException {
        for (PlayerProcess process : processes) {
            process.close();
        }
        Files.deleteIfExists(scoreboardFile);
    }

    /** Deals accounts back and forth, busiest first, so that lanes get equal numbers of them and similar rates. */
    private List<Tape> split() {
        Int2IntHashMap laneOf = new Int2IntHashMap(-1);
        IntStream.of(accounts)
                .boxed()
                .sorted(Comparator.comparingInt(account -> -index.requests(account)))
                .forEach(account -> {
                    int place = laneOf.size() % (2 * laneCount);
                    laneOf.put(account.intValue(), Math.min(place, 2 * laneCount - 1 - place));
                });
        return IntStream.range(0, laneCount)
                .parallel()
                .mapToObj(lane -> rowsOf(lane, laneOf))
                .toList();
    }

    private Tape rowsOf(int lane, Int2IntHashMap laneOf) {
        Tape own = new Tape();
        Request request = new Request();
        long turn = 0;
        for (int row = 0; row < tape.rows(); row++) {
            turn += row > 0 && tape.account(row) != tape.account(row - 1) ? 1 : 0;
            if (laneOf.get(tape.account(row)) == lane) {
                own.add(inOrder ? turn : tape.dueUs(row), tape.get(row, request));
            }
        }
        return own;
    }

    /** Requests a second in the tape's busiest {@link #PEAK_US}. */
    static long peakRate(Tape tape) {
        int most = 0;
        for (int first = 0, last = 0; last < tape.rows(); last++) {
            while (tape.dueUs(first) <= tape.dueUs(last) - PEAK_US) {
                first++;
            }
            most = Math.max(most, last - first + 1);
        }
        return most * (US_PER_SECOND / PEAK_US);
    }

    private static long lanesFor(long rate, int accounts) {
        long batched = Math.max(rate / BATCHED_REQUESTS_PER_LANE_SECOND + 1, accounts / FEW_ACCOUNTS);
        return Math.min(rate / REQUESTS_PER_LANE_SECOND + 1, batched);
    }

    /** Leaves room for the process's own files, and for connections that are closing while their successors open. */
    private static int socketsPerProcess() {
        long limit = OpenFiles.limit();
        return (int) Math.max(1, Math.min(MAX_ACCOUNTS_PER_PROCESS, limit * 3 / 4 - 100));
    }
}
