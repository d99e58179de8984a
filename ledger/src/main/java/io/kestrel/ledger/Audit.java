package io.kestrel.ledger;

import io.kestrel.client.NodeClient;
import io.kestrel.protocol.Codec;
import io.kestrel.protocol.Position;
import java.time.Duration;

/**
 * A ledger's check of its own rows. With no fault, the rows are exactly the messages that give {@code cursor}, so
 * comparing that with the stream's position at the same ID checks every trade.
 *
 * @param fault what is wrong with the rows; empty if nothing is
 */
public record Audit(String stream, Position cursor, String fault) {
    public static final Codec<Audit> CODEC = Codec.of(Audit.class);

    /** Has a ledger read all its rows of {@code trades-N}. */
    public static Audit of(NodeClient ledger, int omsGroup, Duration timeout) {
        return CODEC.decode(ledger.query(Query.CODEC.encode(new Query(omsGroup)), timeout));
    }

    /** The body of the query that a ledger answers with an audit. */
    record Query(int omsGroup) {
        static final Codec<Query> CODEC = Codec.of(Query.class);
    }
}
