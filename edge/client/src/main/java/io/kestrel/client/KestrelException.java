package io.kestrel.client;

/** A request to the cluster did not succeed. The message says why. */
public class KestrelException extends RuntimeException {
    public KestrelException(String message) {
        super(message);
    }

    public KestrelException(String message, Throwable cause) {
        super(message, cause);
    }
}
