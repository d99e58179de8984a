package io.kestrel.platform;

/** Bytes from outside the process do not follow their format. */
public final class MalformedException extends RuntimeException {
    public MalformedException(String message) {
        super(message);
    }
}
