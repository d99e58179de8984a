package io.kestrel.lab.check;

import io.kestrel.lab.tape.Surge;
import io.kestrel.lab.tape.Tape;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Request;
import java.util.Arrays;
import java.util.Set;

/**
 * What traders saw of a {@link Surge}. Waits count from when a request was due.
 *
 * @param laterCancelUs the worst of the cancels that were due after its first {@link #ONSET_SECONDS}
 * @param servedPerSecond with {@code refusedPerSecond}: the answers that came in those later seconds
 * @param normalAfterUs from its end until no request that was due any later was refused or waited {@link #NORMAL_US}
 */
public record SurgeCost(
        long worstCancelUs, long laterCancelUs, long servedPerSecond, long refusedPerSecond, long normalAfterUs) {
    /** The answers of requests that are shed. */
    public static final Set<Outcome> REFUSALS = Set.of(Outcome.OVERLOADED, Outcome.NOT_OPEN);

    public static final int ONSET_SECONDS = 2;
    public static final long NORMAL_US = 100_000;

    private static final long SECOND_US = 1_000_000;

    static SurgeCost of(Surge surge, Tape tape, Answers answers) {
        long startUs = surge.fromSecond() * SECOND_US;
        long endUs = surge.endSecond() * SECOND_US;
        long laterUs = startUs + ONSET_SECONDS * SECOND_US;
        long[] cancelUs = new long[2];
        long[] answered = new long[2];
        long abnormalUs = endUs;
        Request request = new Request();
        for (int row = 0; row < tape.rows(); row++) {
            long dueUs = tape.dueUs(row);
            long waitUs = answers.answeredUs(row) - dueUs;
            boolean refused = answers.outcome(row) != Outcome.ACCEPTED;
            if (dueUs >= startUs && tape.get(row, request).action == Action.CANCEL) {
                int period = dueUs < laterUs ? 0 : 1;
                cancelUs[period] = Math.max(cancelUs[period], waitUs);
            }
            if (dueUs + waitUs >= laterUs && dueUs + waitUs < endUs) {
                answered[refused ? 1 : 0]++;
            }
            if (refused || waitUs >= NORMAL_US) {
                abnormalUs = Math.max(abnormalUs, dueUs);
            }
        }
        long seconds = Math.max(1, surge.seconds() - ONSET_SECONDS);
        return new SurgeCost(
                Arrays.stream(cancelUs).max().orElseThrow(),
                cancelUs[1],
                answered[0] / seconds,
                answered[1] / seconds,
                abnormalUs - endUs);
    }
}
