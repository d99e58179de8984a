package io.kestrel.node.oms;

import io.kestrel.node.common.CommonParts;
import io.kestrel.oms.OmsMachine;
import io.kestrel.protocol.Instrument;
import io.kestrel.stream.SendersTime;
import java.util.List;
import java.util.stream.Stream;

/**
 * How far the time has come that the deadlines of waiting orders go by. The log's time may step back, so from any moment at which an
 * order was seen waiting, its time also runs on by the steady clock. Every member keeps this, so that a later leader knows too.
 */
final class DeadlineTimes {
    private static final long LIST_EVERY_NS = 100_000_000;

    private final CommonParts node;
    private final Line[] lines =
            Stream.generate(Line::new).limit(Instrument.MAX_MATCHING_GROUP + 1).toArray(Line[]::new);

    private List<Integer> groups = List.of();
    private long nextListNs;
    private long ledTerm;

    /** Only then can every member read matching's correction. */
    private boolean hasRules6;

    /** For the orders through a place in the stream, the time is at least this far beyond the steady clock's. */
    private static final class Floor {
        /** Zero for none. */
        long place;

        long offsetMs;

        void raise(long throughPlace, long toMs) {
            offsetMs = place == 0 ? toMs : Math.max(offsetMs, toMs);
            place = throughPlace;
        }

        long timeMs(long steadyMs) {
            return place == 0 ? 0 : steadyMs + offsetMs;
        }
    }

    /** What waits for one matching group. The older floor takes in no further orders, so that it ends under any load. */
    private static final class Line {
        final Floor older = new Floor();
        final Floor newer = new Floor();
        long aheadMs;
    }

    DeadlineTimes(CommonParts node) {
        this.node = node;
        nextListNs = node.platform().nanoTime();
    }

    /** Call it whenever the machine is at rest. */
    void poll(OmsMachine oms, long nowNs, boolean leading) {
        long term = leading ? node.replica().term() : 0;
        if (nowNs - nextListNs >= 0 || term != ledTerm) {
            nextListNs = nowNs + LIST_EVERY_NS;
            groups = oms.matchingGroups();
            ledTerm = term;
            hasRules6 = oms.rules().started() >= 6;
        }
        long ownMs = Math.max(node.proposer().leastTimeMs(), node.proposer().appliedTimeMs());
        // Less one, since the steady clock is rounded down.
        long offsetMs = ownMs - steadyMs() - 1;
        for (int i = 0; i < groups.size(); i++) {
            int group = groups.get(i);
            Line line = lines[group];
            line.aheadMs = oms.deadlinesAheadMs(group);
            long answered = oms.lastAcknowledged(group);
            long waiting = oms.awaitingReceipt(group);
            if (line.newer.place <= answered) {
                line.newer.place = 0;
            }
            if (waiting > 0) {
                line.newer.raise(answered + waiting, offsetMs + line.aheadMs);
            }
            if (line.older.place <= answered) {
                line.older.place = line.newer.place;
                line.older.offsetMs = line.newer.offsetMs;
                line.newer.place = 0;
            }
        }
    }

    SendersTime of(int matchingGroup) {
        return () ->
                Math.max(1, Math.max(timeMs(matchingGroup), node.proposer().timeMs() + lines[matchingGroup].aheadMs));
    }

    /** Negative until this leader knows. */
    private long timeMs(int matchingGroup) {
        long ownMs = node.proposer().leastTimeMs();
        if (ownMs == 0 || ledTerm != node.replica().term()) {
            return -1;
        }
        Line line = lines[matchingGroup];
        long steadyMs = steadyMs();
        long floorMs = Math.max(line.older.timeMs(steadyMs), line.newer.timeMs(steadyMs));
        return Math.max(0, Math.max(ownMs + line.aheadMs, floorMs));
    }

    private long steadyMs() {
        return Math.floorDiv(node.platform().nanoTime(), 1_000_000);
    }
}
