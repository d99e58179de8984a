package io.kestrel.oms;

import io.kestrel.platform.Identity;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.OmsReply.AuditEntry;
import io.kestrel.stream.Outbox;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Writes the changes stream, and keeps each message within a stream's limit. */
record ChangeWriter(Outbox changes, Outbox trades) {
    private static final int BY_BYTES = 48;
    private static final int ACTION_BYTES = 170;

    /** A change that has been applied, and what it did. */
    void write(AuditEntry entry, List<Change.Event> effects) {
        Change.Event head = new Change.Operated(cut(entry.by().subject(), BY_BYTES), cut(entry.action(), ACTION_BYTES));
        write(entry.timeMs(), entry.number(), head);
        effects.forEach(effect -> write(entry.timeMs(), entry.number(), effect));
    }

    void write(long timeMs, long number, Change.Event event) {
        Change.CODEC.write(new Change(timeMs, trades.lastId(), number, event), changes.begin());
        changes.end();
    }

    /** No key that can be issued has a subject that is cut short. */
    static Change.Revoked revoked(Identity key) {
        return new Change.Revoked(new Identity(key.scope(), cut(key.subject(), Change.MAX_NAME_BYTES), key.serial()));
    }

    private static String cut(String text, int maxBytes) {
        CharBuffer chars = CharBuffer.wrap(text);
        StandardCharsets.UTF_8.newEncoder().encode(chars, ByteBuffer.allocate(maxBytes), true);
        return text.substring(0, chars.position());
    }
}
