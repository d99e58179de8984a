package io.kestrel.protocol;

import org.agrona.DirectBuffer;

/**
 * The messages in one range of a stream that concern one reader, unchanged and in order. If one has been left out, the
 * reader finds a gap: results' {@link Addressees} lead from an order-management group's previous result to
 * {@code lastPickedId}, and an account's reports are numbered.
 *
 * @param after with {@code last}, the range, in the IDs and checksums of the whole stream
 * @param lastPickedId 0 if there are no messages
 * @param checksum of the messages here
 */
public record Excerpt(Position after, Position last, long lastPickedId, int checksum, DirectBuffer messages) {
    /** Counted against a subscription's window, so that empty excerpts fill it too. */
    private static final int OVERHEAD_BYTES = 64;

    /** The excerpt is valid until {@code out} is next used. */
    public static Excerpt of(Block block, int omsGroup, Writer out) {
        DirectBuffer all = block.messages();
        out.clear();
        long id = block.after().id();
        long lastPickedId = 0;
        int runStart = 0;
        for (int at = 0; at < all.capacity(); ) {
            int length = all.getByte(at) & 0xFF;
            int end = at + 1 + length;
            id++;
            if (Addressees.include(omsGroup, all, at + 1, length)) {
                lastPickedId = id;
            } else {
                if (at > runStart) {
                    out.bytes(all, runStart, at - runStart);
                }
                runStart = end;
            }
            at = end;
        }
        DirectBuffer picked =
                out.bytes(all, runStart, all.capacity() - runStart).view();
        return new Excerpt(block.after(), block.last(), lastPickedId, Checksum.extend(0, picked), picked);
    }

    public boolean isIntact() {
        return Checksum.extend(0, messages) == checksum;
    }

    public int windowBytes() {
        return messages.capacity() + OVERHEAD_BYTES;
    }
}
