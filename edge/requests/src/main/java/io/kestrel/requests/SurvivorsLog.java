package io.kestrel.requests;

import io.kestrel.client.KestrelException;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Checksum;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Recorded;
import io.kestrel.protocol.Recorded.Point;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * What a group's stream still has from before its present life. After a forced admission that is the survivor's log, of which a shelf may
 * lack the end, or have other messages under the same IDs. By Raft's log matching, the two agree up to any ID at which they have the same leader.
 */
final class SurvivorsLog {
    /** Where recording goes on. */
    record Place(long life, Position position) {}

    /** Messages of one life under one leader. */
    private record Term(long life, long afterId, long lastId, long ledMs) {}

    private record Mark(long afterId, Recorded mark) {}

    private final Upstream group;
    private final OmsReply.RequestRecord state;

    /** The present life's start must not be trimmed. */
    SurvivorsLog(Upstream group, OmsReply.RequestRecord state) {
        this.group = group;
        this.state = state;
    }

    /** The last place up to which a shelf's sealed parts are proved to have this log, or else the trim point. */
    Place lastShared(Shelf shelf) throws IOException {
        if (state.start().equals(state.trimmed())) {
            return new Place(state.life(), state.start());
        }
        List<Term> terms = terms(shelf);
        Point shared = new Point(terms.get(0).life, terms.get(0).afterId);
        for (Term term : terms) {
            for (Summary own : summaries(shelf, term.life, term.afterId, term.lastId)) {
                long lastId = Math.min(term.lastId, own.lastIdUnder(term.ledMs));
                if (lastId
                                > Math.max(
                                        shared.id(),
                                        Math.max(term.afterId, own.part().afterId()))
                        && own.ledMs(lastId) == term.ledMs) {
                    shared = new Point(term.life, lastId);
                }
            }
        }
        return new Place(shared.life(), read(shared.id(), (before, message) -> {}));
    }

    private List<Term> terms(Shelf shelf) throws IOException {
        List<Mark> marks = new ArrayList<>();
        read(state.start().id() + 1, (afterId, message) -> {
            if ((message.getByte(0) & 0xFF) >= Recorded.CUT) {
                marks.add(new Mark(afterId, Recorded.CODEC.decode(message)));
            }
        });
        long afterId = state.trimmed().id();
        long life = marks.stream()
                .filter(mark -> mark.mark instanceof Recorded.Cut)
                .map(mark -> ((Recorded.Cut) mark.mark).before().life())
                .findFirst()
                .orElseThrow();
        // What is trimmed was committed, so every log had the same leader there.
        long ledMs = Summary.UNKNOWN;
        for (Summary own : summaries(shelf, life, afterId - 1, afterId)) {
            ledMs = Math.max(ledMs, own.ledMs(afterId));
        }
        List<Term> terms = new ArrayList<>();
        for (Mark mark : marks) {
            if (mark.mark instanceof Recorded.Cut cut) {
                terms.add(new Term(life, afterId, mark.afterId, cut.ledMs()));
                life = cut.life();
                ledMs = cut.ledMs();
                afterId = mark.afterId;
            } else if (mark.mark instanceof Recorded.Led led) {
                terms.add(new Term(life, afterId, mark.afterId, ledMs));
                ledMs = led.timeMs();
                afterId = mark.afterId;
            }
        }
        return terms;
    }

    private static List<Summary> summaries(Shelf shelf, long life, long afterId, long lastId) throws IOException {
        List<Summary> summaries = new ArrayList<>();
        for (Part part : shelf.overlapping(Part.spooled(life, afterId, lastId))) {
            shelf.describeIfSound(part).ifPresent(summaries::add);
        }
        return summaries;
    }

    /** Gives each message from the trim point through an ID, with the ID before it. Returns where it has stopped. */
    private Position read(long lastId, BiConsumer<Long, DirectBuffer> visitor) {
        Position last = state.trimmed();
        while (last.id() < lastId) {
            Block block = group.read(last.id());
            if (block.count() == 0 || !block.after().equals(last)) {
                throw new KestrelException("a member has yet to get the requests after ID " + last.id());
            }
            DirectBuffer messages = block.messages();
            long id = last.id();
            int at = 0;
            for (; id < Math.min(lastId, block.last().id()); id++) {
                int length = messages.getByte(at) & 0xFF;
                visitor.accept(id, new UnsafeBuffer(messages, at + 1, length));
                at += 1 + length;
            }
            last = new Position(id, Checksum.extend(last.checksum(), messages, 0, at));
        }
        return last;
    }
}
