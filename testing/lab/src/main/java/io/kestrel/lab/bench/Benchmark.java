package io.kestrel.lab.bench;

import io.kestrel.lab.check.SurgeCost;
import io.kestrel.lab.tape.Generator;
import io.kestrel.lab.tape.Surge;
import io.kestrel.lab.tape.Workload;
import io.kestrel.operations.Bounds;
import io.kestrel.operations.process.HostResources;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A trial of a generated workload, and its figures.
 *
 * @param workload includes the warm-up, which is played and checked but left out of the figures
 * @param resting more orders, which are placed in the first three quarters of the warm-up and do not trade
 * @param faults timed from the end of the warm-up
 */
public record Benchmark(Workload workload, int warmUpSeconds, int resting, List<Fault> faults) {
    private static final long US_PER_SECOND = 1_000_000;
    private static final int FULL_RATE = 300_000;
    private static final int FULL_CONNECTIONS = 40_000;
    private static final int FULL_CORES = 24;
    private static final int MAX_RESTING = 40_000_000;

    /** The tape, the record and the reference matcher's books, in this process and its players. */
    private static final long HEAP_BYTES_PER_REQUEST = 300;

    public Benchmark {
        Bounds.require("--resting", resting, 0, MAX_RESTING);
        if (resting > 0 && warmUpSeconds < 2) {
            throw new IllegalArgumentException("--resting needs a --warm-up of at least 2 s to place its orders in");
        }
        int seconds = workload.seconds() - warmUpSeconds;
        for (Fault fault : faults) {
            if (fault.at().toSeconds() >= seconds) {
                throw new IllegalArgumentException("a fault at " + fault.at().toMillis() / 1e3 + " s is not within the "
                        + seconds + " s of the run");
            }
        }
    }

    /** The exchange's 300,000 requests a second, or less if the machine lacks the cores or the memory for so long a run. */
    public static int rateFor(HostResources host, int seconds) {
        // On few cores, most of them go to compiling a dozen processes' code.
        long byCores = host.cores() >= FULL_CORES ? FULL_RATE : 500L * host.cores() * host.cores();
        long byMemory =
                Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_REQUEST / Math.max(1, seconds) / 1_000 * 1_000;
        return (int) Math.max(1_000, Math.min(byCores, byMemory));
    }

    public static int connectionsFor(HostResources host) {
        return host.cores() >= FULL_CORES ? FULL_CONNECTIONS : host.cores() * 250;
    }

    /** Makes the tape and the trial that plays it. */
    public Trial prepare(ScratchCluster scratch, Consumer<String> log) {
        for (Fault fault : faults) {
            if (scratch.cluster().config().members(fault.group()).isEmpty()) {
                throw new IllegalArgumentException(
                        "a fault names " + fault.group() + ", which this cluster does not have");
            }
        }
        log.accept(String.format(Locale.ROOT, "Generating %,d requests", workload.requests() + resting));
        Duration warmUp = Duration.ofSeconds(warmUpSeconds);
        return new Trial(scratch, Generator.generate(workload, resting, warmUpSeconds * 3 / 4), log)
                .warmUp(warmUp)
                .allow(workload.surge().equals(Surge.NONE) ? Set.of() : SurgeCost.REFUSALS)
                .script(Fault.script(faults, warmUp));
    }

    public Figures figures(Trial.Findings findings) {
        return new Figures(this, findings, warmUpSeconds * US_PER_SECOND, workload.seconds() * US_PER_SECOND);
    }
}
