package io.kestrel.node.bus;

import io.kestrel.node.port.CallerSession;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Position;
import io.kestrel.stream.apply.Proposer;
import io.kestrel.stream.buffer.Buffers;
import io.kestrel.stream.buffer.Cursor;
import io.kestrel.stream.buffer.MessageBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/**
 * Ties the consumers of guests' streams to the messages that they have read, since IDs that order management has lost too go to
 * others. Old checksums are only in the buffers, so the leader checks a commit before it enters the log. That is enough, because what
 * has been committed cannot change during one lead.
 */
final class GuestCommits {
    private record Lookup(Cursor cursor, Consumer<Optional<Position>> done) {}

    private final Buffers buffers;
    private final Proposer proposer;

    /** A session gets one a turn, since each may load and sum a page. Its window of unanswered calls bounds the rest. */
    private final Map<CallerSession, Deque<Lookup>> lookups = new LinkedHashMap<>();

    GuestCommits(Buffers buffers, Proposer proposer) {
        this.buffers = buffers;
        this.proposer = proposer;
    }

    /** Takes any command for the bus, and passes it on unless it is refused. */
    void submit(CallerSession session, DirectBuffer command, ConsumerCopy next, Consumer<DirectBuffer> send) {
        BusCall call = BusCall.CODEC.decode(command);
        if (!BusCall.isGuestStream(call.stream()) || call instanceof BusCall.Retire) {
            next.submit(session, command, send);
            return;
        }
        Consumer<BusCall.Cursors> reply = answer -> send.accept(BusCall.Cursors.CODEC.encode(answer));
        if (!(call instanceof BusCall.Commit commit) || commit.id() <= 0) {
            next.submit(
                    session, command, answer -> onOpened(session, call, BusCall.Cursors.CODEC.decode(answer), reply));
        } else if (commit.read().id() >= commit.id()) {
            Runnable pass = () -> next.submit(session, BusCall.CODEC.encode(commit), send);
            // The consumer may have read from a follower what this member has yet to apply.
            proposer.confirm(() -> session.deferQuery(() -> check(session, commit, pass, reply)));
        } else {
            reply.accept(BusCall.Cursors.failed("a commit on " + commit.stream()
                    + ", which is a publish key's stream, must carry the checksum of what was read, as StreamConsumer sends it."
                    + " A client of 0.4.0 or earlier must be upgraded first"));
        }
    }

    void poll() {
        if (lookups.isEmpty()) {
            return;
        }
        lookups.forEach((session, waiting) -> {
            if (finish(session, waiting.element())) {
                waiting.remove();
            }
        });
        lookups.values().removeIf(Deque::isEmpty);
    }

    void forget(CallerSession session) {
        lookups.remove(session);
    }

    private void check(CallerSession session, BusCall.Commit commit, Runnable pass, Consumer<BusCall.Cursors> reply) {
        Position read = commit.read();
        Runnable refuse =
                () -> reply.accept(BusCall.Cursors.failed(commit.stream() + " does not hold the messages that "
                        + commit.consumer() + " has read through ID " + read.id()
                        + ", so the bus has lost them; nothing was committed. Open the consumer again"));
        MessageBuffer buffer = buffers.find(commit.stream());
        if (buffer == null || read.id() > buffer.lastId()) {
            refuse.run();
            return;
        }
        // Every cursor is beyond what has been trimmed, so a commit of that moves none.
        look(session, buffer, read.id(), held -> (held.orElse(read).equals(read) ? pass : refuse).run());
    }

    /** Without a checksum, a consumer that is idle during a loss would read on after its ID, and pass over new messages. */
    private void onOpened(
            CallerSession session, BusCall call, BusCall.Cursors answer, Consumer<BusCall.Cursors> reply) {
        long id = answer.consumers().stream()
                .filter(cursor -> cursor.consumer().equals(call.consumer()))
                .mapToLong(BusCall.Cursor::id)
                .findFirst()
                .orElse(0);
        MessageBuffer buffer = buffers.find(call.stream());
        if (buffer == null || id <= 0 || id > buffer.lastId()) {
            reply.accept(answer);
        } else {
            look(session, buffer, id, held -> reply.accept(answer.openedAt(held.orElse(Position.START))));
        }
    }

    /** {@code done} gets nothing if the position is trimmed. */
    private void look(CallerSession session, MessageBuffer buffer, long id, Consumer<Optional<Position>> done) {
        if (!session.isClosed()) {
            lookups.computeIfAbsent(session, unused -> new ArrayDeque<>())
                    .add(new Lookup(new Cursor(buffer, id), done));
        }
    }

    private static boolean finish(CallerSession session, Lookup lookup) {
        Position found = lookup.cursor.position();
        if (found == null && !lookup.cursor.isTrimmed()) {
            return false;
        }
        session.deferQuery(() -> lookup.done.accept(Optional.ofNullable(found)));
        return true;
    }
}
