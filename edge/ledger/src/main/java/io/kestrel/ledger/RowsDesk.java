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
import java.util.function.Predicate;
import org.agrona.DirectBuffer;

/** Lets a recovery read rows from a process that is no ledger, with a {@link LedgerClient}. All else goes to another listener. */
public final class RowsDesk implements Link.Listener {
    private final Worker worker;
    private final RecordSource rows;
    private final Predicate<Identity> revoked;
    private final Link.Listener rest;

    public RowsDesk(Platform platform, RecordSource rows, Predicate<Identity> revoked, Link.Listener rest) {
        this.worker = platform.worker("rows");
        this.rows = rows;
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
                && NodeMessage.CODEC.decode(frame) instanceof NodeMessage.Call call
                && LedgerCall.CODEC.decode(call.body()) instanceof LedgerCall.Read read
                && Ledgers.isRecorded(read.stream())) {
            worker.call(() -> answer(call.call(), read), answer -> link.send(NodeMessage.CODEC.encode(answer)));
        } else {
            rest.onFrame(link, frame);
        }
    }

    @Override
    public void onClose(Link link, String cause) {
        rest.onClose(link, cause);
    }

    private NodeMessage answer(long call, LedgerCall.Read read) {
        try {
            return new NodeMessage.Reply(
                    call, Piece.CODEC.encode(rows.read(read.stream(), Math.max(0, read.afterId()))));
        } catch (KestrelException e) {
            return new NodeMessage.Rejected(call, String.valueOf(e.getMessage()));
        }
    }
}
