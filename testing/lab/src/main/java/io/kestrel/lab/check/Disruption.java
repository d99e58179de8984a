package io.kestrel.lab.check;

/**
 * What a fault cost, which a percentile would hide.
 *
 * @param busSilenceUs the longest time in which a results stream brought nothing although a result was due
 * @param worstWaitUs the longest wait of any stage
 * @param worstTradeUs the longest wait for a trade
 * @param normalAfterUs from the fault until the due time after which waits stayed normal, or {@link #NEVER}
 */
public record Disruption(long busSilenceUs, long worstWaitUs, long worstTradeUs, long normalAfterUs) {
    public static final long NEVER = -1;

    private static final long BEFORE_US = 2_000_000;

    /** Requests due this shortly before a fault may be caught in it. */
    private static final long UNDER_WAY_US = 100_000;

    private static final long SLOT_US = 10_000;
    private static final int CALM_SLOTS = 50;

    /** The longest wait that counts as normal: twice the trades' p99 in the two seconds before a run's first fault. */
    public static long normalUs(CheckedRecord record, long firstFaultUs) {
        long untilUs = firstFaultUs - UNDER_WAY_US;
        return 2 * Waits.of(record, Stage.TRADE, untilUs - BEFORE_US, untilUs).p99Us();
    }

    /** Looks at everything that arrived from a fault until the next one, if that is before the tape's end. */
    public static Disruption of(CheckedRecord record, long faultUs, long nextFaultUs, long endUs, long normalUs) {
        long tradeUs = worstUs(record, Stage.TRADE, faultUs, nextFaultUs);
        long othersUs = Math.max(
                worstUs(record, Stage.ANSWER, faultUs, nextFaultUs), worstUs(record, Stage.BUS, faultUs, nextFaultUs));
        return new Disruption(
                silenceUs(record, faultUs, nextFaultUs),
                Math.max(tradeUs, othersUs),
                tradeUs,
                normalAfterUs(record, faultUs, Math.min(nextFaultUs, endUs), normalUs));
    }

    private static long worstUs(CheckedRecord record, Stage stage, long fromUs, long untilUs) {
        long[] worstUs = {0};
        record.forEach(stage, (stream, dueUs, seenUs) -> {
            if (isOfPeriod(dueUs, seenUs, fromUs, untilUs)) {
                worstUs[0] = Math.max(worstUs[0], seenUs - dueUs);
            }
        });
        return worstUs[0];
    }

    /** A wait that was merely under way at the period's end is the next fault's. One that was long by then is both's. */
    private static boolean isOfPeriod(long sinceUs, long seenUs, long fromUs, long untilUs) {
        return seenUs >= fromUs && (seenUs < untilUs || sinceUs < untilUs - UNDER_WAY_US);
    }

    /** The longest bus silence of a period that the next fault ends, or else {@link Long#MAX_VALUE}. */
    public static long silenceUs(CheckedRecord record, long fromUs, long untilUs) {
        var longest = new CheckedRecord.Arrivals() {
            int lastStream;
            long lastSeenUs;
            long silenceUs;

            @Override
            public void accept(int stream, long dueUs, long seenUs) {
                long sinceUs = Math.max(dueUs, stream == lastStream ? lastSeenUs : 0);
                if (isOfPeriod(sinceUs, seenUs, fromUs, untilUs)) {
                    silenceUs = Math.max(silenceUs, seenUs - sinceUs);
                }
                lastStream = stream;
                lastSeenUs = seenUs;
            }
        };
        record.forEach(Stage.BUS, longest);
        return longest.silenceUs;
    }

    /** Waits are normal once half a second passes in which no 10 ms of trades has a mean wait above the limit. */
    private static long normalAfterUs(CheckedRecord record, long faultUs, long untilUs, long limitUs) {
        long[] excessUs = new long[(int) (Math.max(0, untilUs - faultUs) / SLOT_US + 1)];
        record.forEach(Stage.TRADE, (stream, dueUs, seenUs) -> {
            if (dueUs >= faultUs && dueUs < untilUs) {
                excessUs[(int) ((dueUs - faultUs) / SLOT_US)] += seenUs - dueUs - limitUs;
            }
        });
        int calmFrom = 0;
        for (int slot = 0; slot < excessUs.length; slot++) {
            if (excessUs[slot] > 0) {
                calmFrom = slot + 1;
            } else if (slot + 1 - calmFrom == CALM_SLOTS) {
                return calmFrom * SLOT_US;
            }
        }
        return NEVER;
    }
}
