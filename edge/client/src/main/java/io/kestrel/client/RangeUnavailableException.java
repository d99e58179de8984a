package io.kestrel.client;

import io.kestrel.protocol.Hole;
import io.kestrel.protocol.NodeMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Some of the wanted messages cannot be supplied. */
public final class RangeUnavailableException extends KestrelException {
    private final NodeMessage.Absence absence;
    private final long trimmedId;
    private final long lastId;

    public RangeUnavailableException(String stream, NodeMessage.Absence absence, long trimmedId, long lastId) {
        this(stream, new NodeMessage.Unavailable(0, absence, trimmedId, lastId));
    }

    RangeUnavailableException(String stream, NodeMessage.Unavailable answer) {
        super("the range of " + stream + " is not available ("
                + answer.cause().name().toLowerCase(Locale.ROOT).replace('_', ' ') + "); held: "
                + held(answer)
                + (answer.holes().isEmpty() ? "" : "; damaged: " + ranges(answer.holes())));
        this.absence = answer.cause();
        this.trimmedId = answer.trimmedId();
        this.lastId = answer.lastId();
    }

    private static String held(NodeMessage.Unavailable answer) {
        List<String> held = new ArrayList<>();
        long afterId = answer.trimmedId();
        for (Hole hole : answer.holes()) {
            addRange(held, afterId, hole.afterId());
            afterId = hole.lastId();
        }
        addRange(held, afterId, answer.lastId());
        return held.isEmpty() ? "nothing after ID " + answer.trimmedId() : "IDs " + String.join(", ", held);
    }

    private static String ranges(List<Hole> holes) {
        List<String> ranges = new ArrayList<>();
        holes.forEach(hole -> addRange(ranges, hole.afterId(), hole.lastId()));
        return "IDs " + String.join(", ", ranges);
    }

    private static void addRange(List<String> ranges, long afterId, long lastId) {
        if (lastId > afterId) {
            ranges.add((afterId + 1) + " to " + lastId);
        }
    }

    public NodeMessage.Absence absence() {
        return absence;
    }

    /** What is held starts after this ID. */
    public long trimmedId() {
        return trimmedId;
    }

    public long lastId() {
        return lastId;
    }
}
