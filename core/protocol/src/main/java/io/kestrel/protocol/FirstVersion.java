package io.kestrel.protocol;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;

/**
 * What a client of link version 1 is told in place of the kinds and codes that came later, which it would reject. Later
 * fields need nothing here: {@link Codec#encode(Object, int)} leaves them out.
 */
public final class FirstVersion {
    private FirstVersion() {}

    /** Changes the report. An amended order reads as reduced, with its new price and open lots. */
    public static Report of(Report report) {
        report.timeMs = 0;
        report.outcome = of(report.outcome);
        if (report.kind == Report.Kind.AMENDED) {
            report.kind = Report.Kind.REDUCED;
        }
        return report;
    }

    public static OmsReply of(OmsReply reply) {
        if (reply instanceof OmsReply.OrderState state) {
            return new OmsReply.OrderState(
                    state.stage(), of(state.outcome()), state.group(), state.sequence(), state.order());
        }
        if (reply instanceof OmsReply.Revocations page) {
            // Dropping a key would shift the count by which the next page is asked for.
            return new OmsReply.Revocations(
                    page.keys().stream()
                            .map(key -> key.scope() != Scope.METRICS
                                    ? key
                                    : new Identity(Scope.READ, "metrics:" + key.subject(), key.serial()))
                            .toList(),
                    page.more());
        }
        return reply;
    }

    private static Outcome of(Outcome outcome) {
        return outcome.compareTo(Outcome.GATEWAY_LOST) > 0 ? Outcome.OVERLOADED : outcome;
    }
}
