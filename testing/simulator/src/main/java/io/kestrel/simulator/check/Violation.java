package io.kestrel.simulator.check;

import java.util.List;

/** A broken promise. It is an error so that no production code can catch it. */
public final class Violation extends AssertionError {
    /** What was promised. */
    public enum Rule {
        ACCEPTED_ORDERS_SURVIVE,
        ONE_CONTENT_AN_ID,
        PROGRESS,
        FENCING,
        CUT_OFF_LEADER_STOPS,
        WHOLE_RANGES,
        NEEDED_MESSAGES_SURVIVE,
        EXACTLY_ONCE,
        FUNDS,
        RESULTS_BEFORE_TRADES,
        FRESH_QUERIES,
        LAST_SETTING_STANDS,
        ONE_LEADER_A_TERM,
        REPLICAS_AGREE
    }

    private final Rule rule;

    public Violation(Rule rule, String detail) {
        super(rule + ": " + detail);
        this.rule = rule;
    }

    public Rule rule() {
        return rule;
    }

    /** Throws unless the lists are equal, naming the first difference. */
    static void requireEqual(Rule rule, String what, List<?> actual, List<?> expected) {
        for (int i = 0; i < Math.max(actual.size(), expected.size()); i++) {
            Object found = i < actual.size() ? actual.get(i) : "missing";
            Object wanted = i < expected.size() ? expected.get(i) : "absent";
            if (!found.equals(wanted)) {
                throw new Violation(rule, what + ": number " + (i + 1) + " is " + found + " but should be " + wanted);
            }
        }
    }
}
