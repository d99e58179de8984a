package io.kestrel.lab.check;

/**
 * What a fault cost, which a percentile would hide.
 *
 * @param busSilenceUs the longest time in which a results stream brought nothing although a result was due
 * @param worstWaitUs the longest wait of any stage
 * @param normalAfterUs from the fault until the due time after which waits stayed normal, or {@link #NEVER}
 */
public record Disruption(long busSilenceUs, long worstWaitUs, long normalAfterUs) {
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

    /** Looks at everything that arrived from a fault until the next one, or the end of the tape. */
    public static Disruption of(CheckedRecord record, long faultUs, long untilUs, long normalUs) {
        long[] worstUs = {0};
        for (Stage stage : Stage.values()) {
            record.forEach(stage, (stream, dueUs, seenUs) -> {
                if (seenUs >= faultUs && dueUs < untilUs) {
                    worstUs[0] = Math.max(worstUs[0], seenUs - dueUs);
                }
            });
        }
        return new Disruption(
                silenceUs(record, faultUs, untilUs), worstUs[0], normalAfterUs(record, faultUs, untilUs, normalUs));
    }

    /** The longest bus silence that overlaps a period. */
    public static long silenceUs(CheckedRecord record, long fromUs, long untilUs) {
        var longest = new CheckedRecord.Arrivals() {
            int lastStream;
            long lastSeenUs;
            long silenceUs;

            @Override
            public void accept(int stream, long dueUs, long seenUs) {
                long sinceUs = Math.max(dueUs, stream == lastStream ? lastSeenUs : 0);
                if (seenUs >= fromUs && sinceUs < untilUs) {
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
