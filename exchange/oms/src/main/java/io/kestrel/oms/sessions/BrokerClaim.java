package io.kestrel.oms.sessions;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How the audit trail and the changes stream say that a broker key has claimed its accounts. It is an action's text, which every
 * release's ledgers and consumers can store. No other action starts like it, and it is too short to be cut.
 */
public final class BrokerClaim {
    private static final Pattern ACTION = Pattern.compile("claim accounts ([0-9]+-[0-9]+) for broker key (-?[0-9]+)");

    private BrokerClaim() {}

    public static String actionOf(Identity key) {
        return "claim accounts " + key.subject() + " for broker key " + key.serial();
    }

    /** Empty for any other action. */
    public static Optional<Identity> keyIn(String action) {
        return Optional.of(ACTION.matcher(action))
                .filter(Matcher::matches)
                .map(parts -> new Identity(Scope.BROKER, parts.group(1), Integer.parseInt(parts.group(2))));
    }
}
