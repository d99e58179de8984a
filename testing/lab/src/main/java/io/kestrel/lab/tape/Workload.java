package io.kestrel.lab.tape;

import io.kestrel.operations.Bounds;
import java.util.stream.IntStream;

/**
 * What a generated tape is made from. The same workload always gives the same tape.
 *
 * @param rate requests in each second after the ramp
 * @param rampSeconds how many of the first {@code seconds} climb evenly from nothing to the rate
 * @param hot whether instrument 1 gets 90% of the new orders
 * @param accountSkew within an instrument, the k-th account gets orders in proportion to 1/k to this power
 */
public record Workload(
        Mix mix,
        int rate,
        int seconds,
        int rampSeconds,
        int instruments,
        int accounts,
        boolean hot,
        long seed,
        Surge surge,
        double accountSkew) {
    public static final int MAX_INSTRUMENTS = 100_000;
    public static final int MAX_ACCOUNTS = 4_000_000;
    public static final double USUAL_ACCOUNT_SKEW = 0.7;

    /** What traders do. Each number is a share of the requests, in thousandths; passive orders make up the rest. */
    public enum Mix {
        /** The book grows, and there are about 0.3 results for each request. */
        BURST(85, 110, 15, 15, 0),
        /** Nearly every order is cancelled, and the book stops growing. */
        STEADY(30, 470, 25, 60, 0),
        /** Makers move their orders with amends, some of which cross or race a fill. */
        QUOTING(50, 200, 25, 25, 450),
        /** As steady, but the requests come in {@link Bursts}, and the rate is only their mean. */
        CLUSTERED(30, 470, 25, 60, 0),
        /** As steady, but each second other instruments and accounts are the busy ones. */
        SHIFTING(30, 470, 25, 60, 0);

        final int aggressive;
        final int cancels;
        final int reduces;
        final int replaces;
        final int amends;

        Mix(int aggressive, int cancels, int reduces, int replaces, int amends) {
            this.aggressive = aggressive;
            this.cancels = cancels;
            this.reduces = reduces;
            this.replaces = replaces;
            this.amends = amends;
        }
    }

    public Workload {
        Bounds.require("the rate", rate, 1, Tape.MAX_ROWS);
        Bounds.require("the number of seconds", seconds, 1, Tape.MAX_ROWS / rate);
        Bounds.require("the ramp", rampSeconds, 0, seconds);
        Bounds.require("the number of instruments", instruments, 1, MAX_INSTRUMENTS);
        Bounds.require("the number of accounts", accounts, 2, MAX_ACCOUNTS);
        Bounds.require("the surge's last second", surge.endSecond(), 0, seconds);
        Bounds.require(
                "the surge's rate", surge.rate(), 0, (Tape.MAX_ROWS - rate * seconds) / Math.max(1, surge.seconds()));
    }

    public Workload(
            Mix mix, int rate, int seconds, int rampSeconds, int instruments, int accounts, boolean hot, long seed) {
        this(mix, rate, seconds, rampSeconds, instruments, accounts, hot, seed, Surge.NONE, USUAL_ACCOUNT_SKEW);
    }

    public Workload with(Surge added) {
        return new Workload(mix, rate, seconds, rampSeconds, instruments, accounts, hot, seed, added, accountSkew);
    }

    public Workload withAccountSkew(double skew) {
        return new Workload(mix, rate, seconds, rampSeconds, instruments, accounts, hot, seed, surge, skew);
    }

    /** Requests that are due in a second, counted from 0. */
    int requestsIn(int second) {
        if (surge.covers(second)) {
            return surge.rate();
        }
        return second < rampSeconds ? (int) ((second + 1L) * rate / (rampSeconds + 1)) : rate;
    }

    public long requests() {
        return IntStream.range(0, seconds).mapToLong(this::requestsIn).sum();
    }
}
