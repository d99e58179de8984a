package io.kestrel.lab.load;

import java.util.Locale;

/**
 * How far a load has come.
 *
 * @param tapeUs the time on the tape's clock
 * @param results with {@code trades}: seen on the bus; zero unless recording
 * @param disconnects connections lost, and attempts that failed
 * @param retakes those of them that were refused as superseded, after which the account was taken over again
 */
public record LoadProgress(
        long tapeUs,
        long sent,
        long answered,
        long refused,
        long results,
        long trades,
        long disconnects,
        long retakes) {
    static final LoadProgress NONE = new LoadProgress(0, 0, 0, 0, 0, 0, 0, 0);

    @Override
    public String toString() {
        return String.format(Locale.ROOT, "%5.0f s  sent %,11d  unanswered %,8d", tapeUs / 1e6, sent, sent - answered)
                + (results > 0 ? String.format(Locale.ROOT, "  results %,11d  trades %,10d", results, trades) : "")
                + (refused > 0 ? String.format(Locale.ROOT, "  refused %,d", refused) : "")
                + (disconnects > 0 ? String.format(Locale.ROOT, "  disconnects %,d", disconnects) : "");
    }
}
