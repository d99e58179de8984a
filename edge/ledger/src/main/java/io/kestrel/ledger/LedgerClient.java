package io.kestrel.ledger;

import io.kestrel.client.KestrelException;
import io.kestrel.client.NodeClient;
import io.kestrel.ledger.database.Audit;
import io.kestrel.ledger.record.Piece;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.ledger.statement.Daybook;
import io.kestrel.requests.RequestSource;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.agrona.DirectBuffer;

/** Asks one running ledger, from any thread. Needs a read, admin or node key. */
public final class LedgerClient implements RecordSource, Daybook {
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);

    private final NodeClient node;

    public LedgerClient(NodeClient node) {
        this.node = node;
    }

    @Override
    public Piece read(String stream, long afterId) {
        Piece piece = Piece.CODEC.decode(ask(new LedgerCall.Read(stream, afterId), READ_TIMEOUT));
        if (piece instanceof Piece.Held held && !held.block().isIntact()) {
            throw new KestrelException("the block of " + stream + " after ID " + afterId + " was damaged on its way");
        }
        return piece;
    }

    /** {@link #lastId}, for asking many ledgers at once. */
    public CompletableFuture<Long> lastIdAsync(String stream) {
        return node.queryAsync(LedgerCall.CODEC.encode(new LedgerCall.Read(stream, Long.MAX_VALUE)), READ_TIMEOUT)
                .thenApply(reply -> ((Piece.End) Piece.CODEC.decode(reply)).lastId());
    }

    @Override
    public DirectBuffer ask(int omsGroup, Question question) {
        return ask(new LedgerCall.AskDaybook(omsGroup, question), READ_TIMEOUT);
    }

    /** Its copy of a group's record of requests. */
    public RequestSource requests(int omsGroup) {
        return question -> ask(new LedgerCall.AskRequests(omsGroup, question), READ_TIMEOUT);
    }

    /** Has the ledger read all its rows of a stream. */
    public Audit audit(String stream, Duration timeout) {
        return Audit.CODEC.decode(ask(new LedgerCall.GetAudit(stream, false), timeout));
    }

    /** Only the cursor and the gaps, which needs no row to be read. */
    public Audit extent(String stream, Duration timeout) {
        return Audit.CODEC.decode(ask(new LedgerCall.GetAudit(stream, true), timeout));
    }

    /** The name under which the trim counts this ledger's database. Empty while it cannot reach that. */
    public Optional<String> storage() {
        return holdings(READ_TIMEOUT).copies().stream()
                .map(PostedExtents.Copy::storage)
                .findFirst();
    }

    public PostedExtents holdings(Duration timeout) {
        return PostedExtents.CODEC.decode(ask(new LedgerCall.GetHoldings(), timeout));
    }

    private DirectBuffer ask(LedgerCall call, Duration timeout) {
        return node.query(LedgerCall.CODEC.encode(call), timeout);
    }
}
