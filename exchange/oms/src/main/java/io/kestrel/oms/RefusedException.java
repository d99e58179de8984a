package io.kestrel.oms;

/** An operator's change cannot be made. It is thrown before anything has been changed. */
final class RefusedException extends RuntimeException {
    RefusedException(String cause) {
        super(cause, null, false, false);
    }

    static void refuseIf(boolean wrong, String cause) {
        if (wrong) {
            throw new RefusedException(cause);
        }
    }
}
