package io.kestrel.matching;

import io.kestrel.protocol.Result;
import java.util.Arrays;

/** Results that wait to be written together. */
@SuppressWarnings("EnumOrdinal") // As on the wire.
final class Outcomes {
    static final int FILL = Result.Kind.FILL.ordinal();
    static final int CANCELLED = Result.Kind.CANCELLED.ordinal();
    static final int REDUCED = Result.Kind.REDUCED.ordinal();
    static final int MISSED = Result.Kind.MISSED.ordinal();

    private static final int CAPACITY = 128;

    /** The fields of a {@link Result} that its request does not give. The last three are for fills. */
    static final class Outcome {
        int kind;
        int item;
        long request;
        long quantity;
        int makerAccount;
        long makerRequest;
        long price;
    }

    /** Where results go. */
    interface Sink {
        void write(Outcome[] outcomes, int count, Item[] items);
    }

    private final Outcome[] outcomes = new Outcome[CAPACITY];
    private final Batch batch;
    private final Sink sink;
    private int count;

    Outcomes(Batch batch, Sink sink) {
        this.batch = batch;
        this.sink = sink;
        Arrays.setAll(outcomes, at -> new Outcome());
    }

    Outcome add(int kind, int item, long request, long quantity) {
        if (count == CAPACITY) {
            flush();
        }
        Outcome outcome = outcomes[count++];
        outcome.kind = kind;
        outcome.item = item;
        outcome.request = request;
        outcome.quantity = quantity;
        return outcome;
    }

    void flush() {
        sink.write(outcomes, count, batch.items);
        count = 0;
    }
}
