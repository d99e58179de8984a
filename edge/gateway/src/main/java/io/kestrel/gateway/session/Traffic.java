package io.kestrel.gateway.session;

import io.kestrel.platform.Platform;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.metrics.Durations;
import io.kestrel.protocol.metrics.Metric;
import io.kestrel.protocol.metrics.Readings;
import java.util.EnumSet;
import org.jspecify.annotations.Nullable;

/**
 * Counts one loop's requests and answers, and times a sample of them. Requests are picked by count, not by time or one
 * at a time, so a stall weighs as much as the requests that it delays.
 */
@SuppressWarnings("EnumOrdinal")
final class Traffic {
    private static final int SAMPLE_EVERY = 16;
    private static final int MAX_SAMPLES = 1 << 15;
    private static final int SMOOTHED_SAMPLES = 32;

    /** A longer wait counts as this, so that a loop polls at least every 0.4 ms. */
    private static final long LONGEST_USUAL_NS = 4_800_000;

    private static final EnumSet<Outcome> OF_LOGINS = EnumSet.range(Outcome.UNKNOWN_ACCOUNT, Outcome.GATEWAY_LOST);

    /** A request that is being timed. It is in its session's list, oldest first, or else among the spare ones. */
    static final class Sample {
        private long request;
        private long startNs;
        private @Nullable Sample next;
    }

    private final Platform platform;
    private final Durations waits = new Durations();
    private final long[] answers = new long[Outcome.values().length];
    private final long[] closed = new long[CloseCause.values().length];
    private @Nullable Sample spare;
    private int samples;
    private long requests;
    private long sessions;
    private long usualWaitNs;

    Traffic(Platform platform) {
        this.platform = platform;
    }

    /** How long answers have lately taken, or zero before the first. */
    long usualWaitNs() {
        return usualWaitNs;
    }

    void onOpen() {
        sessions++;
    }

    void onRequest(Session session, long request) {
        if (requests++ % SAMPLE_EVERY == 0 && samples < MAX_SAMPLES) {
            startTiming(session, request);
        }
    }

    /** Takes any of a session's reports, and ignores those that answer nothing. */
    void onReport(Session session, Report report) {
        switch (report.kind) {
            case ACCEPTED, REFUSED, MISNUMBERED -> answers[report.outcome.ordinal()]++;
            case RESENT -> {}
            default -> {
                return;
            }
        }
        // Answers come nearly in order, so this seldom looks past the first.
        Sample before = null;
        for (Sample at = session.oldestSample; at != null && at.request <= report.request; at = at.next) {
            if (at.request == report.request) {
                record(platform.nanoTime() - at.startNs);
                release(session, before, at);
                return;
            }
            before = at;
        }
    }

    /** Brokers' requests are counted, but not timed. */
    void countRequest() {
        requests++;
    }

    void countAnswer(Outcome outcome) {
        answers[outcome.ordinal()]++;
    }

    void onClose(CloseCause cause) {
        sessions--;
        closed[cause.ordinal()]++;
    }

    void stopTiming(Session session) {
        while (session.oldestSample != null) {
            release(session, null, session.oldestSample);
        }
    }

    void measure(Readings out) {
        out.add(Metric.CONNECTIONS, Scope.TRADE, sessions);
        out.add(Metric.REQUESTS, requests);
        out.add(Metric.REQUEST_SECONDS, waits);
        out.add(Metric.QUEUE_ITEMS, "timed_requests", samples);
        for (Outcome outcome : EnumSet.complementOf(OF_LOGINS)) {
            out.add(Metric.ANSWERS, outcome, answers[outcome.ordinal()]);
        }
        for (CloseCause cause : CloseCause.values()) {
            out.add(Metric.SESSIONS_CLOSED, cause, closed[cause.ordinal()]);
        }
    }

    private void record(long waitNs) {
        waits.record(waitNs);
        usualWaitNs += (Math.min(waitNs, LONGEST_USUAL_NS) - usualWaitNs) / SMOOTHED_SAMPLES;
    }

    private void startTiming(Session session, long request) {
        Sample newest = session.newestSample;
        if (newest != null && newest.request >= request) {
            return;
        }
        Sample sample = spare != null ? spare : new Sample();
        spare = sample.next;
        samples++;
        sample.request = request;
        sample.startNs = platform.nanoTime();
        sample.next = null;
        if (newest == null) {
            session.oldestSample = sample;
        } else {
            newest.next = sample;
        }
        session.newestSample = sample;
    }

    private void release(Session session, @Nullable Sample before, Sample sample) {
        if (before == null) {
            session.oldestSample = sample.next;
        } else {
            before.next = sample.next;
        }
        if (sample.next == null) {
            session.newestSample = before;
        }
        sample.next = spare;
        spare = sample;
        samples--;
    }
}
