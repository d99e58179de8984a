package io.kestrel.simulator.exchange;

import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.simulator.check.Violation;
import io.kestrel.simulator.check.Violation.Rule;

/** Keeps raising one setting of the first group, to values that restrict nobody, and checks that it never falls back. */
public final class SettingChanges {
    private static final int FIRST_LIMIT = 100_000_000;

    private final Operator operator;
    private int sentLimit = FIRST_LIMIT;
    private int confirmedLimit;

    SettingChanges(Operator operator) {
        this.operator = operator;
    }

    /** Reads the setting and then changes it, as the Java client does, from two terminals at once. */
    public void checkAndChange() {
        checkAndChange(0);
        checkAndChange(1);
    }

    private void checkAndChange(int terminal) {
        int leastLimit = confirmedLimit;
        operator.callOms(terminal, 1, new OmsCall.GetVenue(), OmsReply.Venue.class, venue -> {
            if (venue.openOrdersLimit() < leastLimit) {
                throw new Violation(
                        Rule.LAST_SETTING_STANDS,
                        "after a limit of " + leastLimit + " was confirmed, a query saw " + venue);
            }
            int limit = ++sentLimit;
            OmsCall change = new OmsCall.Admin(Operator.KEY.identity(), new OmsChange.SetLimits(0, 0, limit), venue);
            operator.callOms(terminal, 1, change, OmsReply.class, reply -> {
                if (reply instanceof OmsReply.Done) {
                    confirmedLimit = Math.max(confirmedLimit, limit);
                }
            });
        });
    }
}
