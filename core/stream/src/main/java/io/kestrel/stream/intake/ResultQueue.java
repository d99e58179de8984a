package io.kestrel.stream.intake;

import io.kestrel.platform.Platform;
import io.kestrel.protocol.Excerpt;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Writer;
import io.kestrel.stream.LogCommand;
import io.kestrel.stream.apply.Applied;
import io.kestrel.stream.apply.Proposer;
import java.util.ArrayDeque;
import java.util.Deque;

/** An unbroken run of results on their way from the sources into the log. The sources' windows bound it. */
final class ResultQueue {
    /** Whoever has delivered an excerpt. */
    interface Sender {
        /** Asked just before each excerpt is proposed, since it may have waited for long. */
        default boolean isTrusted() {
            return true;
        }

        void onApplied(int windowBytes);
    }

    interface Listener {
        /** It has been closed or an excerpt refused, and nothing of this queue is left in the log to move the tail under the next. */
        void onBroken(boolean incomplete);
    }

    private record Unsent(Excerpt excerpt, int windowBytes, long neededSequence, Sender sender) {}

    private final Platform platform;
    private final String stream;
    private final Proposer proposer;
    private final ReceiptGate gate;
    private final RefillPace pace;
    private final Listener listener;
    private final Deque<Unsent> unsent = new ArrayDeque<>();
    private Position end;
    private boolean refused;
    private boolean incomplete;
    private long waitingBytes;

    /** An empty excerpt counts too. */
    private int unappliedBytes;

    ResultQueue(
            Platform platform,
            String stream,
            Position after,
            Proposer proposer,
            ReceiptGate gate,
            RefillPace pace,
            Listener listener) {
        this.platform = platform;
        this.stream = stream;
        this.end = after;
        this.proposer = proposer;
        this.gate = gate;
        this.pace = pace;
        this.listener = listener;
    }

    /** Where the next excerpt must start. */
    Position end() {
        return end;
    }

    /** Whether a source's window is surely open. */
    boolean hasRoom() {
        return waitingBytes < NodeMessage.Subscribe.WINDOW_BYTES / 2;
    }

    /** Takes a copy, as if it began at the {@link #end}. */
    void add(Excerpt read, int windowBytes, Sender sender) {
        Excerpt copy =
                new Excerpt(end, read.last(), read.lastPickedId(), read.checksum(), Writer.copyOf(read.messages()));
        unsent.addLast(new Unsent(copy, windowBytes, gate.neededBy(read), sender));
        waitingBytes += windowBytes;
        end = read.last();
    }

    /** Proposes as much as the receipts and the pace allow. */
    void flush() {
        while (!refused && !unsent.isEmpty()) {
            Unsent next = unsent.getFirst();
            if (!next.sender.isTrusted()) {
                close();
            } else if (gate.lets(next.neededSequence) && pace.hasRoom(unappliedBytes, platform.nanoTime())) {
                propose(unsent.removeFirst());
            } else {
                return;
            }
        }
    }

    /** Drops what is not yet in the log. */
    void close() {
        refused = true;
        breakIfDrained();
    }

    private void propose(Unsent next) {
        pace.onPassed(next.excerpt, platform.nanoTime());
        unappliedBytes += next.excerpt.windowBytes();
        proposer.propose(new LogCommand.Intake(stream, next.excerpt), applied -> onApplied(next, applied));
    }

    private void onApplied(Unsent sent, Applied applied) {
        if (applied.refusal() == null) {
            proposer.time(stream, sent.excerpt.last().id());
        }
        unappliedBytes -= sent.excerpt.windowBytes();
        waitingBytes -= sent.windowBytes;
        refused |= applied.refusal() != null;
        incomplete |= applied.refusal() == NodeMessage.Refusal.INCOMPLETE;
        if (refused) {
            breakIfDrained();
        } else {
            sent.sender.onApplied(sent.windowBytes);
        }
    }

    private void breakIfDrained() {
        if (unappliedBytes == 0) {
            listener.onBroken(incomplete);
        }
    }
}
