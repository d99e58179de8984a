package io.kestrel.node.matching;

import io.kestrel.matching.MatchingMachine;
import io.kestrel.node.common.CommonParts;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.machine.MatchingCall;
import io.kestrel.stream.LogCommand;
import java.util.Map;
import java.util.TreeMap;

/**
 * Tells this group's time to an order-management group that mistakes it, and whose next deadlines would so be wrong. Receipts
 * do that while orders flow. See journal/bug-ground-2-first-order-cancelled-by-a-clock.md.
 */
final class TimeWatch {
    /** Each correction that changes nothing allows as much again, so that they end over a slow link too. */
    private static final long TOLERANCE_MS = 100;

    /** A call that was held up looks behind as well, but the next ones do not. */
    private static final long LASTING_NS = 250_000_000;

    private static final class Lag {
        long sinceNs;
        int corrections;
        boolean due;
        boolean overestimated;

        Lag(long sinceNs) {
            this.sinceNs = sinceNs;
        }
    }

    private final CommonParts node;

    /** By orders stream. */
    private final Map<String, Lag> lags = new TreeMap<>();

    private boolean proposing;

    TimeWatch(CommonParts node) {
        this.node = node;
    }

    /** See {@link io.kestrel.stream.SendersTime#presumedMs}. */
    void onPresumed(String stream, long timeMs) {
        long behindMs = node.proposer().timeMs() - timeMs;
        if (Math.abs(behindMs) <= TOLERANCE_MS) {
            lags.remove(stream);
            return;
        }
        long nowNs = node.platform().nanoTime();
        Lag lag = lags.computeIfAbsent(stream, first -> new Lag(nowNs));
        lag.overestimated = behindMs < 0;
        lag.due = Math.abs(behindMs) > TOLERANCE_MS * (1 + lag.corrections) && nowNs - lag.sinceNs >= LASTING_NS;
    }

    void onLeadChanged() {
        lags.clear();
        proposing = false;
    }

    /** Call it on a leader whose machine is at rest. */
    void poll(MatchingMachine matching, long nowNs) {
        if (lags.isEmpty() || proposing || matching.rules().started() < 6) {
            return;
        }
        lags.forEach((stream, lag) -> {
            if (lag.due && matching.receives(stream) && node.replica().hasRoom()) {
                lag.due = false;
                lag.sinceNs = nowNs;
                lag.corrections++;
                proposing = true;
                var call =
                        MatchingCall.CODEC.encode(new MatchingCall.TellTime(Streams.source(stream), lag.overestimated));
                node.proposer().propose(new LogCommand.Call(call), applied -> proposing = false);
            }
        });
    }
}
