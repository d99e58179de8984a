package io.kestrel.stream;

import io.kestrel.protocol.NodeMessage;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** What a command did: it was refused, or else it took effect and may have a reply. */
public record Applied(
        NodeMessage.@Nullable Refusal refusal, @Nullable DirectBuffer reply) {
    static final Applied DONE = new Applied(null, null);
}
