package io.kestrel.feed;

import io.kestrel.websocket.JsonMessage;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** Makes the bytes that all subscribers share. A server's WebSocket frames have no mask, so they are the same for each. */
final class Frames {
    private static final int WHOLE_TEXT = 0x81;
    private static final int TWO_BYTE_LENGTH = 126;
    private static final int EIGHT_BYTE_LENGTH = 127;

    private Frames() {}

    static byte[] of(JsonMessage message) {
        byte[] text = message.toString().getBytes(StandardCharsets.UTF_8);
        int lengthBytes = text.length < TWO_BYTE_LENGTH ? 0 : text.length <= 0xFFFF ? Short.BYTES : Long.BYTES;
        ByteBuffer frame = ByteBuffer.allocate(2 + lengthBytes + text.length).put((byte) WHOLE_TEXT);
        switch (lengthBytes) {
            case 0 -> frame.put((byte) text.length);
            case Short.BYTES -> frame.put((byte) TWO_BYTE_LENGTH).putShort((short) text.length);
            default -> frame.put((byte) EIGHT_BYTE_LENGTH).putLong(text.length);
        }
        return frame.put(text).array();
    }
}
