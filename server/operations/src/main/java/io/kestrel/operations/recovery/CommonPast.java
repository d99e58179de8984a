package io.kestrel.operations.recovery;

import io.kestrel.client.Message;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Position;
import io.kestrel.stream.Positions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Finds how far a survivor's stream is the one that was published or posted. Entries that the survivor
 * never got committed may have given other messages to IDs below its last.
 */
record CommonPast(LaterMessages remains, String stream) {
    private static final int MOST_PROBES = 1000;

    /**
     * The last ID that is known to have the same history on both sides.
     *
     * @param applied what the survivor has applied, since it knows that to be committed
     * @param rehearsed where its whole log leads
     * @param contradicted those of some positions at which its log has other messages
     */
    long lastId(Positions.Output applied, Position rehearsed, UnaryOperator<List<Position>> contradicted)
            throws IOException {
        if (rehearsed.id() == 0 || Generations.isStart(rehearsed.id())) {
            return rehearsed.id();
        }
        long sureId = Math.min(applied.last().id(), rehearsed.id());
        if (published(sureId, sureId).stream().anyMatch(position -> !position.equals(applied.last()))) {
            // An earlier forced admission has given up what this member saw committed.
            return applied.trimmed().id();
        }
        List<Position> probes = published(Math.max(sureId, rehearsed.id() - MOST_PROBES), rehearsed.id());
        if (probes.contains(rehearsed)) {
            return rehearsed.id();
        }
        List<Position> other = probes.isEmpty() ? probes : contradicted.apply(probes);
        return probes.stream()
                .takeWhile(probe -> !other.contains(probe))
                .mapToLong(Position::id)
                .reduce(sureId, Math::max);
    }

    /** Those positions in a range, ends included, that the bus or a ledger can supply. Each is known from the message after it. */
    private List<Position> published(long firstId, long lastId) throws IOException {
        List<Position> positions = new ArrayList<>();
        remains.read(stream, firstId, lastId + 1, block -> {
            positions.add(block.after());
            Message.allOf(block).forEach(message -> positions.add(message.position()));
        });
        return positions.stream()
                .filter(position -> position.id() >= firstId && position.id() <= lastId)
                .distinct()
                .toList();
    }
}
