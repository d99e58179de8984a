package io.kestrel.requests;

import io.kestrel.protocol.Recorded;
import io.kestrel.protocol.Recorded.Point;
import java.util.List;

/** Finds where {@code set-time} has set the date. The rows before such a point came before its time, and their own times prove nothing. */
final class DateSettings {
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
