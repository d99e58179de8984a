package io.kestrel.matching;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Checksum;
import io.kestrel.protocol.Codec;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.machine.Directive;
import io.kestrel.protocol.machine.LostExchange;
import io.kestrel.protocol.machine.Notice;
import io.kestrel.state.Memory;
import io.kestrel.state.Table;
import java.util.Optional;
import java.util.stream.LongStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Remembers which of the latest messages to and from each order-management group a survivor of that group can do without. They concern
 * states, settings and protection, which it can ask for again or need not know. Orders and their receipts write nothing here.
 */
final class Dispensables {
    private static final int ID = 0;

    // Of a directive.
    private static final int CHECKSUM_BEFORE = 1;

    // Of a receipt: see LostExchange.
    private static final int ANSWERED_ID = 1;
    private static final int SEQUENCE = 2;

    private final Table directives;
    private final Table receipts;
    private final Reader message = new Reader();

    Dispensables(Memory memory) {
        directives = new Table(memory, 2);
        receipts = new Table(memory, 3);
    }

    static boolean include(Notice notice) {
        return notice instanceof Notice.State
                || notice instanceof Notice.Pulled
                || notice instanceof Notice.QuestionsLost;
    }

    /** Returns whether all of its messages are dispensable. Otherwise none counts as such, since they share a receipt. */
    boolean onBlock(int omsGroup, Block block) {
        DirectBuffer messages = block.messages();
        for (int at = 0; at < messages.capacity(); at += bytesAt(messages, at)) {
            int length = bytesAt(messages, at) - 1;
            if (!Directive.isOne(message.wrap(messages, at + 1, length))
                    || !isDispensable(new UnsafeBuffer(messages, at + 1, length))) {
                return false;
            }
        }
        long id = block.after().id();
        int checksum = block.after().checksum();
        for (int at = 0; at < messages.capacity(); at += bytesAt(messages, at)) {
            directives.set(add(directives, omsGroup, ++id), CHECKSUM_BEFORE, checksum);
            checksum = Checksum.extend(checksum, messages, at, bytesAt(messages, at));
        }
        return true;
    }

    void addReceipt(int omsGroup, long id, long answeredId, long sequence) {
        int row = add(receipts, omsGroup, id);
        receipts.set(row, ANSWERED_ID, answeredId);
        receipts.set(row, SEQUENCE, sequence);
    }

    /** A survivor's log may end in entries that were never committed, so its orders must also be the ones that came here. */
    Optional<LostExchange> judge(LostExchange.Span span) {
        int group = span.omsGroup();
        long heldId = span.ordersHeld().id();
        long trimmedId = span.receiptsTrimmed().id();
        boolean agrees = heldId >= span.ordersTaken().id()
                || directives.get(rowOf(directives, group, heldId + 1), CHECKSUM_BEFORE)
                        == span.ordersHeld().checksum();
        if (!agrees
                || !hasAll(directives, group, heldId, span.ordersTaken().id())
                || !hasAll(receipts, group, span.receiptsHeldId(), trimmedId)) {
            return Optional.empty();
        }
        int last = rowOf(receipts, group, trimmedId);
        return Optional.of(
                span.receiptsHeldId() < trimmedId
                        ? new LostExchange(span, receipts.get(last, ANSWERED_ID), receipts.get(last, SEQUENCE))
                        : new LostExchange(span, 0, 0));
    }

    private static boolean isDispensable(DirectBuffer message) {
        return Codec.isOfKind(message, Directive.SetState.class)
                || Codec.isOfKind(message, Directive.Restrict.class)
                || Codec.isOfKind(message, Directive.Relay.class)
                || Codec.isOfKind(message, Directive.Protect.class);
    }

    /** With its length. */
    private static int bytesAt(DirectBuffer messages, int at) {
        return 1 + (messages.getByte(at) & 0xFF);
    }

    private static int add(Table table, int omsGroup, long id) {
        int row = table.findOrInsert(omsGroup, id % LostExchange.MOST_MESSAGES);
        table.set(row, ID, id);
        return row;
    }

    private static int rowOf(Table table, int omsGroup, long id) {
        return table.find(omsGroup, id % LostExchange.MOST_MESSAGES);
    }

    private static boolean hasAll(Table table, int omsGroup, long afterId, long lastId) {
        return LongStream.rangeClosed(afterId + 1, lastId)
                .allMatch(id -> table.get(rowOf(table, omsGroup, id), ID) == id);
    }
}
