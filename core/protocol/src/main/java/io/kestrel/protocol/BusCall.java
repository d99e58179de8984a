package io.kestrel.protocol;

import java.util.List;
import java.util.regex.Pattern;

/** The bus's commands and its query, each answered with a {@link Cursors}. */
public sealed interface BusCall {
    Codec<BusCall> CODEC = Codec.of(BusCall.class);

    /** The names of the venue's own streams on the bus. Any other is a guest's. */
    Pattern VENUE_STREAM = Pattern.compile("(results|trades|changes)-[0-9]+");

    /** The one cursor that all ledgers of 0.1.0 shared. */
    String LEDGERS_SHARED_CURSOR = "ledger";

    String stream();

    /** The consumer that a call is about, or empty. */
    default String consumer() {
        return "";
    }

    static boolean isGuestStream(String stream) {
        return !VENUE_STREAM.matcher(stream).matches();
    }

    /** Whether a consumer's name is that of a ledger or an order-management group. Only nodes commit those cursors. */
    static boolean isReserved(String consumer) {
        return isOfLedger(consumer) || consumer.matches("oms-[0-9]+");
    }

    static boolean isOfLedger(String consumer) {
        return consumer.matches("ledger(-[0-9]+|-node-.+)?");
    }

    /** A ledger's name as a consumer. */
    static String cursorOfLedger(String node) {
        return node.matches("ledger-[0-9]+") ? node : "ledger-node-" + node;
    }

    /** Registers or retires a consumer. */
    sealed interface Registration extends BusCall {
        String TOO_OLD = "too many consumers have changed since this was sent; send it again if it is still wanted";

        /** See {@link #after}. An operator must not send zero, which is not checked. */
        long nextNumber();

        /** The same call, to be refused if the opposite has been done to the consumer since these cursors were read. */
        Registration after(Cursors seen);

        /** The cause of that refusal. */
        default String overtaken() {
            return consumer() + " has been " + (this instanceof Register ? "retired" : "registered")
                    + " since this was sent; send it again if it is still wanted";
        }
    }

    /** Names a consumer, whose cursor starts at the trim point. Registering again changes nothing. */
    @Tag(1)
    record Register(
            String stream, String consumer, @Since(4) long nextNumber) implements Registration {
        public Register(String stream, String consumer) {
            this(stream, consumer, 0);
        }

        @Override
        public Register after(Cursors seen) {
            return new Register(stream, consumer, seen.nextNumber());
        }
    }

    /**
     * The consumer has durably committed the effects of every message through {@code id}. Cursors only rise.
     *
     * @param registration {@link Cursors#registrationOf} the name when the consumer began to read. The commit is refused if the name
     *     has been retired since, even if it has been registered again
     * @param read how far the consumer has read, which is at least to {@code id}. A guest's stream needs it, since a bus that loses
     *     messages gives their IDs to others. The commit is refused unless the stream has that checksum there
     */
    @Tag(2)
    record Commit(
            String stream,
            String consumer,
            long id,
            @Since(5) long registration,
            @Since(5) Position read) implements BusCall {
        public Commit(String stream, String consumer, long id, long registration) {
            this(stream, consumer, id, registration, Position.START);
        }

        public Commit(String stream, String consumer, long id) {
            this(stream, consumer, id, 0);
        }
    }

    @Tag(3)
    record Retire(String stream, String consumer, @Since(4) long nextNumber) implements Registration {
        public Retire(String stream, String consumer) {
            this(stream, consumer, 0);
        }

        @Override
        public Retire after(Cursors seen) {
            return new Retire(stream, consumer, seen.nextNumber());
        }
    }

    /** The bus's own, until its first {@link Adopt}: a cursor that it had confirmed before it lost its tail. */
    @Tag(5)
    record Recall(String stream, String consumer, long id, long bornMs) implements BusCall {
        /** The version of the rules that it needs. */
        public static final int RULES = 4;
    }

    /**
     * The bus's own: a list that order management has committed. One of an earlier version does nothing. Its cursors may be beyond
     * what has been refilled. {@code stream} is the one to describe in the answer.
     */
    @Tag(6)
    record Adopt(String stream, ConsumerList list) implements BusCall {}

    /** The query. */
    @Tag(4)
    record Describe(String stream) implements BusCall {}

    /**
     * A stream's positions after the call. {@code error} is empty unless the call was refused.
     *
     * @param nextNumber above that of every {@link Registration} so far, and at most that of the next
     * @param holders the consumers whose registration has a number
     * @param opened on a guest's stream, after a registration or a commit of nothing: that consumer's cursor, with its checksum
     */
    record Cursors(
            String error,
            Position trimmed,
            Position tail,
            List<Cursor> consumers,
            @Since(4) long nextNumber,
            @Since(5) List<Holder> holders,
            @Since(5) Position opened) {
        public static final Codec<Cursors> CODEC = Codec.of(Cursors.class);

        /** The error for a call that should be repeated. Clients go by its text. */
        public static final String UNCONFIRMED =
                "the bus has done this, but cannot confirm it until oms-1 has a copy or trim_margin_ms has passed;"
                        + " oms-1 does not answer. It is safe to repeat";

        public Cursors(
                String error,
                Position trimmed,
                Position tail,
                List<Cursor> consumers,
                long nextNumber,
                List<Holder> holders) {
            this(error, trimmed, tail, consumers, nextNumber, holders, Position.START);
        }

        public Cursors(String error, Position trimmed, Position tail, List<Cursor> consumers) {
            this(error, trimmed, tail, consumers, 0);
        }

        public Cursors(String error, Position trimmed, Position tail, List<Cursor> consumers, long nextNumber) {
            this(error, trimmed, tail, consumers, nextNumber, List.of());
        }

        public static Cursors failed(String error) {
            return new Cursors(error, Position.START, Position.START, List.of());
        }

        public Cursors openedAt(Position cursor) {
            return new Cursors(error, trimmed, tail, consumers, nextNumber, holders, cursor);
        }

        /** Zero for a name that is not registered, or was registered before registrations had numbers. */
        public long registrationOf(String consumer) {
            return holders.stream()
                    .filter(holder -> holder.consumer.equals(consumer))
                    .mapToLong(Holder::registration)
                    .findFirst()
                    .orElse(0);
        }
    }

    /** No other registration of this name on this stream ever has the same number. */
    record Holder(String consumer, long registration) {}

    /** How far one consumer has committed. */
    record Cursor(String consumer, long id) {}
}
