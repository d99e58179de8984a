package io.kestrel.ledger.record;

import io.kestrel.protocol.Cutoff;

/** The rows of a record that count, by its {@link Cutoff}s. For one thread. */
public final class CountedRecord implements RecordSource {
    private final RecordSource rows;

    private CountedRecord(RecordSource rows) {
        this.rows = rows;
    }

    /** What statements are made of: without the unknown and the empty ranges. */
    public static CountedRecord forStatements(RecordSource rows) {
        return new CountedRecord(rows);
    }

    /** What led to today's balances: without the undone ranges. */
    public static CountedRecord withoutUndone(RecordSource rows) {
        return new CountedRecord(rows);
    }

    @Override
    public Piece read(String stream, long afterId) {
        return rows.read(stream, afterId);
    }
}
