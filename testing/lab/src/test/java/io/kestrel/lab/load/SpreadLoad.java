package io.kestrel.lab.load;

import io.kestrel.lab.tape.Funding;
import io.kestrel.lab.tape.Workload;
import io.kestrel.operations.Cluster;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Locale;

/**
 * A generated load that is too large for files or for one machine; see lab/spread. Share 0 records and checks, and each
 * other share makes and plays only its own accounts' rows.
 *
 * @param shares how many play
 * @param threads that send, in each share
 */
record SpreadLoad(Cluster cluster, InetSocketAddress recorder, int shares, int threads, Workload workload) {
    static final Funding FUNDING = new Funding(1_000_000_000_000L, 1_000_000_000L);
    static final long US_PER_SECOND = 1_000_000;

    /**
     * Requests are sent at the next multiple of this, and the delay counts as their wait. A tunnel that drops packets
     * would otherwise be the limit.
     */
    static final int BATCH_US = Integer.getInteger("batch.us", 1);

    public static void main(String[] arguments) throws IOException {
        try (Cluster cluster = Cluster.open(Path.of(arguments[0]))) {
            Workload workload = new Workload(
                            Workload.Mix.valueOf(arguments[6].toUpperCase(Locale.ROOT)),
                            Integer.parseInt(arguments[7]),
                            Integer.parseInt(arguments[8]),
                            Integer.parseInt(arguments[9]),
                            cluster.config().instruments(),
                            Integer.getInteger("traders", cluster.config().accounts()),
                            false,
                            Long.parseLong(arguments[10]))
                    .withAccountSkew(
                            Double.parseDouble(System.getProperty("account.skew", "" + Workload.USUAL_ACCOUNT_SKEW)));
            SpreadLoad load = new SpreadLoad(
                    cluster,
                    new InetSocketAddress(arguments[1], Integer.parseInt(arguments[2])),
                    Integer.parseInt(arguments[4]),
                    Integer.parseInt(arguments[5]),
                    workload);
            int share = Integer.parseInt(arguments[3]);
            if (share == 0) {
                new SpreadRecorder(load).run();
            } else {
                new SpreadPlayer(load, share).run();
            }
        }
    }

    /** The ramp is checked, but left out of the whole run's waits. */
    long warmUpUs() {
        return workload.rampSeconds() * US_PER_SECOND;
    }

    /** Low accounts are the busiest, so they are dealt back and forth. */
    int shareOf(int account) {
        int place = (account - 1) % (2 * shares);
        return 1 + Math.min(place, 2 * shares - 1 - place);
    }
}
