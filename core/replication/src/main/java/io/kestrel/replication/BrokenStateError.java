package io.kestrel.replication;

/**
 * A step that changes a replica's state has failed halfway. It is an error, so that the process stops even if a caller's request
 * happened to set that step off: an exception there would close only the caller's connection.
 */
public final class BrokenStateError extends Error {
    private static final long serialVersionUID = 1;

    public BrokenStateError(RuntimeException cause) {
        super(cause);
    }
}
