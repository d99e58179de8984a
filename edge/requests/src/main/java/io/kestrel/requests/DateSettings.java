package io.kestrel.requests;

import io.kestrel.protocol.Recorded;
import io.kestrel.protocol.Recorded.Point;
import java.util.List;
import java.util.stream.IntStream;

/** Finds where {@code set-time} has set the date. The rows before such a point came before its time, and their own times prove nothing. */
final class DateSettings {
    /** Other entries may get the new date just before the one that marks it. */
    private static final long SAME_COMMAND_MS = 1_000;

    private DateSettings() {}

    /** The last such point that is dated by a time, in the life of that time and from one stretch on. Otherwise the start. */
    static Point lastBy(long timeMs, Chain chain, int first) {
        List<Stretch> all = chain.stretches;
        long life = 0;
        for (int at = all.size() - 1; at >= first && all.get(at).life() >= life; at--) {
            Stretch stretch = all.get(at);
            if (stretch.firstMs() <= timeMs && chain.summary(stretch.first()).startMs() <= timeMs) {
                life = stretch.first().isDated() ? stretch.life() : life;
                if (beginsWithOne(chain, at)) {
                    return stretch.start();
                }
            }
        }
        return Point.START;
    }

    /**
     * Whether the date may have been set forward over a time again before it reached it, having been set back over it at this point. The
     * time may then belong before the point.
     */
    static boolean mayHaveSkipped(long timeMs, Chain chain, Point set) {
        List<Stretch> all = chain.stretches;
        int next = 0;
        boolean passedBefore = false;
        for (;
                next < all.size()
                        && (all.get(next).start().isBefore(set) || all.get(next).lastMs() <= timeMs);
                next++) {
            passedBefore |= all.get(next).life() == set.life() && all.get(next).lastMs() > timeMs;
        }
        if (!passedBefore || next == all.size()) {
            return false;
        }
        // A change of hour puts a plain cut of the same time before the mark.
        long nextMs = chain.summary(all.get(next).first()).startMs();
        return nextMs > timeMs
                && IntStream.range(next, Math.min(next + 2, all.size()))
                        .anyMatch(at -> cutOf(chain, at).stream()
                                .anyMatch(cut -> cut.dateSet() && cut.timeMs() - nextMs <= SAME_COMMAND_MS));
    }

    /** Before the eighth rules no cut says so, but one may be dated before the last. */
    static boolean beginsWithOne(Chain chain, int at) {
        return cutOf(chain, at).stream()
                .anyMatch(cut -> cut.dateSet()
                        || (at > 0
                                && cutOf(chain, at - 1).stream()
                                        .anyMatch(last -> last.life() == cut.life() && last.timeMs() > cut.timeMs())));
    }

    private static List<Recorded.Cut> cutOf(Chain chain, int at) {
        return chain.summary(chain.stretches.get(at).first()).cut();
    }
}
