package io.kestrel.api;

/** Ends a call with an HTTP status, and a cause for the caller. */
final class Refusal extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final int MOST_QUOTED = 100;

    final int status;

    Refusal(int status, String cause) {
        super(cause, null, false, false);
        this.status = status;
    }

    static String quoted(String text) {
        return "'" + (text.length() > MOST_QUOTED ? text.substring(0, MOST_QUOTED) + "..." : text) + "'";
    }
}
