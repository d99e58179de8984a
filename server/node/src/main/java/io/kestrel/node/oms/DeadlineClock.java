package io.kestrel.node.oms;

import io.kestrel.node.common.CommonParts;
import io.kestrel.oms.OmsMachine;
import io.kestrel.oms.tables.LoggedTick;
import io.kestrel.protocol.Feature;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.RemoteClock;
import io.kestrel.replication.raft.GroupTick;
import io.kestrel.stream.LogCommand;
import io.kestrel.stream.SendersTime;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;

/**
 * The time by which this leader has deadlines judged. From the seventh rules on that is the tick, which no wall clock feeds and which never
 * loses time. Before them it is the date. See journal/deadline-tick.md.
 */
final class DeadlineClock {
    /** Longer than any outage, so that a leader which has lost the tick cannot be behind it. */
    private static final long LEAP_MS = TimeUnit.DAYS.toMillis(365);

    private static final long READ_EVERY_NS = 10_000_000;

    private final CommonParts node;
    private final GroupTick tick;

    /** By matching group: what earlier rules add to its deadlines. */
    private final long[] aheadMs = new long[Instrument.MAX_MATCHING_GROUP + 1];

    private boolean isTick;
    private long nextReadNs;

    DeadlineClock(CommonParts node) {
        this.node = node;
        tick = node.replica().tick();
        nextReadNs = node.platform().nanoTime();
    }

    /** Call it on a leader before it takes any input, and whenever its machine is at rest. */
    void poll(OmsMachine oms, long nowNs) {
        if (tick.wasStartedIn(node.replica().term())) {
            return;
        }
        isTick = Feature.DEADLINES_BY_TICK.isIn(oms.rules().started());
        if (isTick || nowNs - nextReadNs >= 0) {
            nextReadNs = nowNs + READ_EVERY_NS;
            oms.matchingGroups().forEach(group -> aheadMs[group] = oms.deadlinesAheadMs(group));
        }
        if (isTick) {
            tick.start(node.replica().term(), firstTickMs(oms.tick()));
        }
    }

    private long firstTickMs(LoggedTick logged) {
        long boundMs = tick.mostMsSince(logged.lastTerm());
        if (logged.lastMs() == 0) {
            // So no deadline that goes by either group's date grows.
            return Math.max(boundMs, dateMs() + Arrays.stream(aheadMs).max().orElseThrow());
        }
        if (boundMs >= logged.lastMs()) {
            return boundMs;
        }
        node.platform()
                .log(
                        "no member has kept the time of deadlines, as after a reboot, so orders that were on their way expire");
        return logged.lastMs() + LEAP_MS;
    }

    /** Whether a gateway's lower bound shows that the tick has lost time, as it does while its host is suspended. */
    boolean isBehind(long gatewaysMs) {
        return isTick && gatewaysMs > tick.nowMs() + RemoteClock.TOLERANCE_MS;
    }

    LogCommand.Submit entryFor(DirectBuffer batches) {
        return isTick
                ? new LogCommand.Submit(batches, tick.nowMs(), node.replica().term())
                : new LogCommand.Submit(batches);
    }

    NodeMessage.Submitted confirmation(int bytes) {
        if (!isTick) {
            return new NodeMessage.Submitted(bytes, dateMs(), 0);
        }
        // In this order, a pause between the two can only shorten a deadline.
        long tickMs = tick.nowMs();
        return new NodeMessage.Submitted(bytes, tickMs, node.replica().clock().latestMs());
    }

    SendersTime of(int matchingGroup) {
        return new SendersTime() {
            @Override
            public long timeMs() {
                return isTick ? tick.nowMs() : Math.max(1, dateMs() + aheadMs[matchingGroup]);
            }

            @Override
            public boolean isTick() {
                return isTick;
            }

            @Override
            public long dateMs() {
                return node.replica().clock().timeMs();
            }

            @Override
            public long doubtMs() {
                return node.replica().clock().doubtMs();
            }

            @Override
            public void onAnswer(boolean disputesDate) {
                node.replica().clock().onReceiver(matchingGroup, disputesDate);
            }
        };
    }

    /** As for entries, it stands still rather than go back. */
    private long dateMs() {
        return Math.max(node.proposer().appliedTimeMs(), node.proposer().timeMs());
    }
}
