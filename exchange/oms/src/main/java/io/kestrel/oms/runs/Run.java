package io.kestrel.oms.runs;

import io.kestrel.protocol.machine.PaddedCopy;
import io.kestrel.state.Prefetcher;

/** Consecutive messages of one entry, decoded, and the cache lines that applying them will need. */
public abstract class Run {
    /** The most messages in a run. Their lines fit the second cache many times, and enough of them miss together. */
    public static final int MESSAGES = 128;

    public final Prefetcher lines;

    public int count;

    /** With {@link #end}: where its bytes lie in the entry. */
    public int start;

    public int end;

    public Run(int linesPerMessage) {
        lines = new Prefetcher(linesPerMessage * MESSAGES);
    }

    /** Reads from {@link #start} on, at least one byte, and sets {@link #count} and {@link #end}. No bytes make it throw. */
    public abstract void decode(PaddedCopy entry);
}
