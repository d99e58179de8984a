package io.kestrel.stream.apply;

import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeStatus;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What a command did: it was refused, or else it took effect and may have a reply.
 *
 * @param timeMs its entry's
 * @param inlet the inlet that it was for, as the command left it
 * @param ends where the streams that it may have written end
 */
public record Applied(
        long index,
        long timeMs,
        NodeMessage.@Nullable Refusal refusal,
        @Nullable DirectBuffer reply,
        NodeStatus.@Nullable Input inlet,
        List<End> ends) {
    public record End(String stream, long lastId) {}
}
