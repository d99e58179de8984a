package io.kestrel.replication;

/** Stops a replica whose state is wrong. Started again, it rebuilds from its log or its peers. */
public final class DivergedException extends RuntimeException {
    public DivergedException(String node, long index) {
        super(node + " has diverged: a majority has another state at entry " + index);
    }

    public DivergedException(String evidence) {
        super("this node has diverged: " + evidence);
    }
}
