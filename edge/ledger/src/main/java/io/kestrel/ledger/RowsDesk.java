package io.kestrel.ledger;

import io.kestrel.client.KestrelException;
import io.kestrel.ledger.database.Ledgers;
import io.kestrel.ledger.record.Piece;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Link;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Worker;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.requests.Question;
import io.kestrel.requests.RequestSource;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Lets a recovery read rows and the record of requests from a process that is no ledger, with a {@link LedgerClient}. All else goes to another listener. */
public final class RowsDesk implements Link.Listener {
    private final Worker worker;
    private final RecordSource rows;
    private final IntFunction<RequestSource> requests;
    private final Predicate<Identity> revoked;
    private final Link.Listener rest;

    public RowsDesk(
            Platform platform,
            RecordSource rows,
            IntFunction<RequestSource> requests,
            Predicate<Identity> revoked,
            Link.Listener rest) {
        this.worker = platform.worker("rows");
        this.rows = rows;
        this.requests = requests;
        this.revoked = revoked;
        this.rest = rest;
    }

    @Override
    public void onOpen(Link link) {
        rest.onOpen(link);
    }

    @Override
    public void onFrame(Link link, DirectBuffer frame) {
        if (link.identity().equals(Identity.RECOVERY)
                && !link.isAmong(revoked)
                && NodeMessage.CODEC.decode(frame) instanceof NodeMessage.Call call) {
            Supplier<DirectBuffer> reading = readingFor(LedgerCall.CODEC.decode(call.body()));
            if (reading != null) {
                worker.call(() -> answer(call.call(), reading), answer -> link.send(NodeMessage.CODEC.encode(answer)));
                return;
            }
        }
        rest.onFrame(link, frame);
    }

    @Override
    public void onClose(Link link, String cause) {
        rest.onClose(link, cause);
    }

    private @Nullable Supplier<DirectBuffer> readingFor(LedgerCall call) {
        if (call instanceof LedgerCall.Read read && Ledgers.isRecorded(read.stream())) {
            return () -> Piece.CODEC.encode(rows.read(read.stream(), Math.max(0, read.afterId())));
        } else if (call instanceof LedgerCall.AskRequests ask
                && (ask.question() instanceof Question.ListParts
                        || ask.question() instanceof Question.Describe
                        || ask.question() instanceof Question.Scan)) {
            return () -> requests.apply(ask.omsGroup()).ask(ask.question());
        }
        return null;
    }

    private static NodeMessage answer(long call, Supplier<DirectBuffer> reading) {
        try {
            return new NodeMessage.Reply(call, reading.get());
        } catch (KestrelException e) {
            return new NodeMessage.Rejected(call, String.valueOf(e.getMessage()));
        }
    }
}
