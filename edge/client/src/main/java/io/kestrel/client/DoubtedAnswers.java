package io.kestrel.client;

import io.kestrel.protocol.Action;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Writer;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * One connection's numbered answers to an earlier run's requests, whose numbers this run is sending again, perhaps with
 * other content.
 *
 * <p>A resend gets a reply of its own, unless it equals an original that is still pending. Only then is the original's
 * answer the resend's too. Replies come in order, so a probe behind the resend shows that none is coming.
 */
final class DoubtedAnswers {
    /** No request has this number, so it is always refused and changes nothing. */
    static final long PROBE = 0;

    private final ArrayDeque<Report> held = new ArrayDeque<>(0);

    /** So many of the oldest had come when the unanswered probe was sent. */
    private int probed;

    void hold(Report answer) {
        Writer bytes = new Writer();
        answer.write(bytes);
        held.add(new Report().read(new Reader().wrap(bytes.view())));
    }

    boolean needsProbe() {
        return probed == 0 && !held.isEmpty();
    }

    /** Send it after every request that has no answer. */
    Request probe(int account) {
        probed = held.size();
        Request probe = new Request();
        probe.account = account;
        probe.number = PROBE;
        probe.action = Action.CANCEL;
        return probe;
    }

    /** Hands over the answers that no reply can overtake any more. */
    void onProbeAnswered(Consumer<Report> sure) {
        while (probed > 0) {
            probed--;
            sure.accept(held.remove());
        }
    }

    void clear() {
        held.clear();
        probed = 0;
    }
}
