package io.kestrel.protocol;

import java.util.List;
import java.util.regex.Pattern;

/** The bus's commands and its query, each answered with a {@link Cursors}. */
public sealed interface BusCall {
    Codec<BusCall> CODEC = Codec.of(BusCall.class);

    /** The names of the venue's own streams on the bus. Any other is a guest's. */
    Pattern VENUE_STREAM = Pattern.compile("(results|trades|changes)-[0-9]+");

    String stream();

    static boolean isGuestStream(String stream) {
        return !VENUE_STREAM.matcher(stream).matches();
    }

    /** Whether a consumer's name is that of a ledger or an order-management group. Only nodes commit those cursors. */
    static boolean isReserved(String consumer) {
        return consumer.matches("ledger(-[0-9]+|-node-.+)?|oms-[0-9]+");
    }

    /** Names a consumer, whose cursor starts at the trim point. Registering again changes nothing. */
    @Tag(1)
    record Register(String stream, String consumer) implements BusCall {}

    /** The consumer has durably committed the effects of every message through {@code id}. Cursors only rise. */
    @Tag(2)
    record Commit(String stream, String consumer, long id) implements BusCall {}

    @Tag(3)
    record Retire(String stream, String consumer) implements BusCall {}

    /** The query. */
    @Tag(4)
    record Describe(String stream) implements BusCall {}

    /** A stream's positions after the call. {@code error} is empty unless the call was refused. */
    record Cursors(String error, Position trimmed, Position tail, List<Cursor> consumers) {
        public static final Codec<Cursors> CODEC = Codec.of(Cursors.class);
    }

    /** How far one consumer has committed. */
    record Cursor(String consumer, long id) {}
}
