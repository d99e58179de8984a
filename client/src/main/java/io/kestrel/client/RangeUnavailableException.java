package io.kestrel.client;

import io.kestrel.protocol.NodeMessage;
import java.util.Locale;

/** Some of the wanted messages cannot be supplied. */
public final class RangeUnavailableException extends KestrelException {
    private final NodeMessage.Absence absence;
    private final long trimmedId;
    private final long lastId;

    public RangeUnavailableException(String stream, NodeMessage.Absence absence, long trimmedId, long lastId) {
        super("the range of " + stream + " is not available ("
                + absence.name().toLowerCase(Locale.ROOT).replace('_', ' ') + "); held: "
                + (lastId > trimmedId ? "IDs " + (trimmedId + 1) + " to " + lastId : "nothing after ID " + trimmedId));
        this.absence = absence;
        this.trimmedId = trimmedId;
        this.lastId = lastId;
    }

    RangeUnavailableException(String stream, NodeMessage.Unavailable answer) {
        this(stream, answer.cause(), answer.trimmedId(), answer.lastId());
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
