package io.kestrel.fix;

/** The gateway turns a request down without giving it a number. */
final class Rejection extends Exception {
    /** An OrdRejReason, CxlRejReason or MassCancelRejectReason, whichever the request's type calls for. */
    final int reason;

    Rejection(int reason, String text) {
        super(text, null, false, false);
        this.reason = reason;
    }

    static void unless(boolean condition, int reason, String text) throws Rejection {
        if (!condition) {
            throw new Rejection(reason, text);
        }
    }

    String text() {
        return String.valueOf(getMessage());
    }
}
