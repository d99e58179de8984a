package io.kestrel.lab.tape;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * How busy each millisecond is when every arrival raises the rate for a while (a Hawkes process). An arrival stands for a
 * fixed share of the mean rate, so the shape is the same at any rate: over half a minute, the busiest second has about twice
 * the mean, and the busiest millisecond about eight times.
 */
final class Bursts {
    static final int SLOTS_PER_SECOND = 1_000;

    private static final double ARRIVALS_PER_MS = 1.7;

    // How many more arrivals each one brings about at once and later, and within about how many milliseconds.
    private static final double QUICK_ECHOES = 0.6;
    private static final double QUICK_MS = 2;
    private static final double SLOW_ECHOES = 0.367;
    private static final double SLOW_MS = 60;

    private final int[][] arrivals;

    /** By second, the requests that are due before it. */
    private final long[] requestsBefore;

    Bursts(Workload workload) {
        RandomGenerator random = new SplittableRandom(~workload.seed());
        arrivals = new int[workload.seconds()][SLOTS_PER_SECOND];
        double[] weightBefore = new double[workload.seconds() + 1];
        double calm = ARRIVALS_PER_MS * (1 - QUICK_ECHOES - SLOW_ECHOES);
        double quick = ARRIVALS_PER_MS * QUICK_ECHOES;
        double slow = ARRIVALS_PER_MS * SLOW_ECHOES;
        for (int second = 0; second < workload.seconds(); second++) {
            for (int ms = 0; ms < SLOTS_PER_SECOND; ms++) {
                int count = 0;
                for (double at = random.nextExponential(); at < calm + quick + slow; at += random.nextExponential()) {
                    count++;
                }
                arrivals[second][ms] = count;
                quick += (QUICK_ECHOES * count - quick) / QUICK_MS;
                slow += (SLOW_ECHOES * count - slow) / SLOW_MS;
            }
            double weight = (double) IntStream.of(arrivals[second]).sum() * workload.requestsIn(second);
            weightBefore[second + 1] = weightBefore[second] + weight;
        }
        double scale = workload.requests() / weightBefore[workload.seconds()];
        requestsBefore = IntStream.rangeClosed(0, workload.seconds())
                .mapToLong(second -> Math.round(weightBefore[second] * scale))
                .toArray();
    }

    int requestsIn(int second) {
        return Math.toIntExact(requestsBefore[second + 1] - requestsBefore[second]);
    }

    /** How that second's requests divide among its milliseconds. */
    double[] weightsIn(int second) {
        return IntStream.of(arrivals[second]).asDoubleStream().toArray();
    }
}
