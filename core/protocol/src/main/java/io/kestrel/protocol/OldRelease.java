package io.kestrel.protocol;

import io.kestrel.platform.Link;
import io.kestrel.platform.Release;
import org.agrona.DirectBuffer;

/**
 * Recognises processes of 0.5.0 or earlier, which are refused. One that calls shows in its hello. One that is called shows only by a
 * message that lacks the fields which 0.6.0 added. Stored messages may lack those too, and are never put to this test.
 */
public final class OldRelease {
    private static final String CAUSE = " is of release 0.5.0 or earlier. " + Link.UPGRADE_STEP;

    private OldRelease() {}

    /** Whether the bytes from which a message was decoded end before a field that 0.6.0 sends. */
    public static <T> boolean sent(Codec<T> codec, T message, DirectBuffer bytes) {
        return bytes.capacity() < codec.encode(message, Release.OLDEST_RULES).capacity();
    }

    public static String refusal(String process) {
        return "refused: " + process + CAUSE;
    }

    public static boolean isRefusal(String cause) {
        return cause.endsWith(CAUSE);
    }
}
