package io.kestrel.protocol;

import java.util.Locale;

/** Why a gateway ends a trader's connection. The order of the constants is the wire format. */
public enum CloseCause {
    /** The trader broke the protocol. */
    MALFORMED(false),
    /** The key may not trade, or not as that account. */
    NOT_ALLOWED(false),
    UNKNOWN_ACCOUNT(false),
    REVOKED_KEY(false),
    /** Another client has logged on as this account. */
    SUPERSEDED(false),
    /** The trader claims numbers that the account has not reached, as it may after a restore from a backup. */
    AHEAD(false),
    /** This gateway cannot serve the account now; another may. */
    UNAVAILABLE(true),
    SLOW_READER(true),
    /** Nothing came from the other side in time, or the connection broke. */
    SILENT(true);

    private final boolean retryable;

    CloseCause(boolean retryable) {
        this.retryable = retryable;
    }

    /** Whether a client should connect again by itself. */
    public boolean isRetryable() {
        return retryable;
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
