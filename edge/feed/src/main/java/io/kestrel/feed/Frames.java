package io.kestrel.feed;

import io.kestrel.websocket.JsonMessage;

/** Makes the bytes that all subscribers share. */
final class Frames {
    private Frames() {}

    static byte[] of(JsonMessage message) {
        return message.toFrame();
    }
}
