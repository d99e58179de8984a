package io.kestrel.simulator.check;

import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.RemoteClock;
import io.kestrel.simulator.world.SimHost;
import java.util.HashMap;
import java.util.Map;

/** The times by which one stream's deadlines can have been judged. A block may be sent several times, and no stream shows which sending was logged. */
final class SendersTimes {
    /** The readings of both groups' clocks are rounded down. */
    private static final long ROUNDING_MS = 2;

    /** What the sendings of one message have shown. All is zero if none had a time. */
    static final class Sendings {
        /** The sender's time was at least this far beyond the true time. */
        long aheadMs;

        /** The true time of its first arrival. */
        long arrivedMs;

        long firstSentMs;

        /** The latest time that its receiver may have taken the sender's to be. */
        long latestMs;

        boolean byTick;

        /** The sender's time had come this far when the message first arrived. */
        long leastAtArrivalMs() {
            return arrivedMs + aheadMs - ROUNDING_MS;
        }
    }

    private final Map<Long, Sendings> byId = new HashMap<>();

    Sendings of(long id) {
        return byId.getOrDefault(id, new Sendings());
    }

    void onSent(NodeMessage.Append append, SimHost sender) {
        long aheadMs = append.leastTimeMs() - sender.trueEpochMillis();
        for (long id = append.block().after().id() + 1;
                id <= append.block().last().id();
                id++) {
            Sendings sendings = byId.computeIfAbsent(id, first -> new Sendings());
            boolean isFirst = sendings.firstSentMs == 0;
            sendings.aheadMs = isFirst ? aheadMs : Math.min(sendings.aheadMs, aheadMs);
            sendings.firstSentMs =
                    isFirst ? append.leastTimeMs() : Math.min(sendings.firstSentMs, append.leastTimeMs());
            sendings.byTick |= append.isTick();
        }
    }

    /** The wait runs on while a slow receiver deals with the block, so call it after that. */
    void onHandled(NodeMessage.Append append, SimHost receiver) {
        long longestWaitMs =
                append.tokenMs() == 0 ? 0 : RemoteClock.millisOf(receiver.seenNanoTime()) - append.tokenMs();
        for (long id = append.block().after().id() + 1;
                id <= append.block().last().id();
                id++) {
            Sendings sendings = of(id);
            sendings.arrivedMs = sendings.arrivedMs == 0 ? receiver.trueEpochMillis() : sendings.arrivedMs;
            sendings.latestMs = Math.max(sendings.latestMs, append.leastTimeMs() + Math.max(0, longestWaitMs));
        }
    }
}
