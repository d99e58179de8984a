package io.kestrel.operations.standby;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.Connections;
import io.kestrel.client.KestrelException;
import io.kestrel.client.RangeUnavailableException;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;

/**
 * Gives a new copy the published messages from before its snapshots that a consumer may not have read. Their senders still have them, and
 * a promotion must save them. Its steps block. For the thread that applies.
 */
final class UnreadFetch {
    private static final int STEP_MESSAGES = 1 << 17;
    private static final Duration SILENCE = Duration.ofSeconds(5);

    /** A member of the group that wrote a stream. */
    interface Source {
        /** Returns the whole range, or throws a {@link KestrelException}. */
        List<Block> read(String stream, long afterId, long lastId);
    }

    /** {@code end} is the empty block at which the snapshot has left the stream. */
    private record Wanted(String stream, Reel<Block> reel, Block end) {}

    private final Copy copy;
    private final Function<String, List<Source>> membersOf;
    private final Deque<Wanted> wanted = new ArrayDeque<>();
    private long reachedId;

    /** The copy has just loaded its snapshots. */
    UnreadFetch(Copy copy, Function<String, List<Source>> membersOf) {
        this.copy = copy;
        this.membersOf = membersOf;
        copy.streams().forEach((stream, reel) -> {
            if (Copy.isPublished(stream)) {
                wanted.add(new Wanted(stream, reel, reel.newest()));
            }
        });
    }

    static List<Source> sources(Connections connections, List<Member> members) {
        return members.stream()
                .<Source>map(member -> (stream, afterId, lastId) -> {
                    List<Block> blocks = new ArrayList<>();
                    connections.node(member).read(stream, afterId, lastId, SILENCE, block -> blocks.add(block.copy()));
                    return blocks;
                })
                .toList();
    }

    boolean isDone() {
        return wanted.isEmpty();
    }

    /** Throws a {@link KestrelException} if no member answers, and may then be called again. */
    void step() throws IOException {
        Wanted next = wanted.getFirst();
        reachedId = Math.max(reachedId, copy.trimmedId(next.stream));
        long endId = next.end.last().id();
        if (reachedId < endId) {
            fetch(next, Math.min(endId, reachedId + STEP_MESSAGES));
            return;
        }
        if (!next.reel.newest().last().equals(next.end.last())) {
            // What it has fetched does not lead to the snapshot.
            next.reel.goOnAfter(0);
        }
        next.reel.append(next.end);
        next.reel.syncAfter(0);
        wanted.removeFirst();
        reachedId = 0;
    }

    private void fetch(Wanted next, long lastId) throws IOException {
        KestrelException failure = null;
        boolean damaged = false;
        for (Source member : membersOf.apply(Copy.senderOf(next.stream))) {
            try {
                for (Block block : member.read(next.stream, reachedId, lastId)) {
                    next.reel.append(block);
                }
                reachedId = lastId;
                return;
            } catch (RangeUnavailableException e) {
                if (e.trimmedId() > reachedId) {
                    reachedId = e.trimmedId();
                    return;
                }
                damaged |= e.absence() == NodeMessage.Absence.DAMAGED;
                failure = e;
            } catch (KestrelException e) {
                failure = e;
            }
        }
        if (!damaged) {
            throw requireNonNull(failure);
        }
        // No withdrawal may wait for what the serving site has lost too. A promotion names the gap.
        reachedId = lastId;
    }
}
