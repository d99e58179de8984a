package io.kestrel.protocol;

import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Decodes text, and gives the same few names of streams and nodes, which most messages carry, without garbage. Threads
 * share it with no lock: a string is immutable, and is compared with the bytes before it is used.
 */
final class RecentStrings {
    private static final int SLOTS = 1 << 10;
    private static final int MAX_BYTES = 64;
    private static final @Nullable String[] RECENT = new String[SLOTS];

    private RecentStrings() {}

    static String decode(DirectBuffer utf8, int offset, int length) {
        if (length > MAX_BYTES) {
            return utf8.getStringWithoutLengthUtf8(offset, length);
        }
        int hash = 0;
        for (int i = 0; i < length; i++) {
            hash = 31 * hash + utf8.getByte(offset + i);
        }
        int slot = hash & (SLOTS - 1);
        String text = RECENT[slot];
        if (text == null || !isAsciiOf(text, utf8, offset, length)) {
            text = utf8.getStringWithoutLengthUtf8(offset, length);
            RECENT[slot] = text;
        }
        return text;
    }

    /** A byte beyond ASCII is negative, and so equals no character. */
    private static boolean isAsciiOf(String text, DirectBuffer utf8, int offset, int length) {
        boolean same = text.length() == length;
        for (int i = 0; same && i < length; i++) {
            same = text.charAt(i) == utf8.getByte(offset + i);
        }
        return same;
    }
}
