package io.kestrel.api;

import io.kestrel.client.Chain;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Position;
import java.util.HexFormat;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How far a consumer has read, which is a page's {@code next}. It holds all that a {@link io.kestrel.client.StreamConsumer} would
 * remember, so any API can go on from it.
 *
 * @param registration that of the consumer's name when it began to read
 * @param checksum empty until it has read a message
 */
record StreamPlace(String stream, long registration, long id, OptionalInt checksum) {
    private static final Pattern TEXT =
            Pattern.compile("([a-z]+-[0-9]{1,3})\\.([0-9a-f]{1,16})\\.([0-9]{1,18})(?:\\.([0-9a-f]{8}))?");

    /** Takes it from the named field. */
    static StreamPlace of(CallFields fields, String name) {
        Matcher parts = TEXT.matcher(fields.text(name));
        if (!parts.matches()) {
            throw new Refusal(400, "'" + name + "' must be a page's next, not " + Refusal.quoted(fields.text(name)));
        }
        return new StreamPlace(
                parts.group(1),
                Long.parseUnsignedLong(parts.group(2), 16),
                Long.parseLong(parts.group(3)),
                parts.group(4) == null ? OptionalInt.empty() : OptionalInt.of(HexFormat.fromHexDigits(parts.group(4))));
    }

    StreamPlace movedTo(Position read) {
        return new StreamPlace(stream, registration, read.id(), OptionalInt.of(read.checksum()));
    }

    Chain chain() {
        return checksum.isPresent() ? Chain.after(new Position(id, checksum.getAsInt())) : Chain.after(id);
    }

    BusCall.Commit commit(String consumer, long throughId) {
        return new BusCall.Commit(
                stream, consumer, throughId, registration, chain().position().orElse(Position.START));
    }

    @Override
    public String toString() {
        return stream + "." + Long.toHexString(registration) + "." + id
                + (checksum.isPresent() ? "." + HexFormat.of().toHexDigits(checksum.getAsInt()) : "");
    }
}
