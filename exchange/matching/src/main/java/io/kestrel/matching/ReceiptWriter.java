package io.kestrel.matching;

import io.kestrel.matching.book.RulesVersion;
import io.kestrel.protocol.Addressees;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Writer;
import io.kestrel.protocol.machine.Notice;
import io.kestrel.protocol.machine.Receipt;
import io.kestrel.stream.Outbox;
import io.kestrel.stream.Outboxes;
import org.jspecify.annotations.Nullable;

/** Writes the receipts streams, each of which is made when it is first needed. */
final class ReceiptWriter {
    private final int group;
    private final Outboxes outboxes;
    private final RulesVersion ruleBook;
    private final @Nullable Outbox[] streams = new Outbox[Addressees.MAX_GROUP + 1];

    ReceiptWriter(int group, Outboxes outboxes, RulesVersion ruleBook) {
        this.group = group;
        this.outboxes = outboxes;
        this.ruleBook = ruleBook;
    }

    void confirm(int omsGroup, long firstSequence, int count, long timeMs) {
        begin(omsGroup, firstSequence, count, timeMs);
        to(omsGroup).end();
    }

    void tell(int omsGroup, Notice notice, long nextSequence, long timeMs) {
        Notice.CODEC.write(notice, begin(omsGroup, nextSequence, 0, timeMs), ruleBook.started());
        to(omsGroup).end();
    }

    long lastId(int omsGroup) {
        return to(omsGroup).lastId();
    }

    private Writer begin(int omsGroup, long firstSequence, int count, long timeMs) {
        int rules = ruleBook.started();
        return Receipt.CODEC.write(
                new Receipt(omsGroup, firstSequence, count, timeMs, rules),
                to(omsGroup).begin(),
                rules);
    }

    private Outbox to(int omsGroup) {
        Outbox stream = streams[omsGroup];
        if (stream == null) {
            stream = outboxes.named(Streams.receipts(group, omsGroup));
            streams[omsGroup] = stream;
        }
        return stream;
    }
}
