package io.kestrel.stream.intake;

import io.kestrel.platform.Platform;
import io.kestrel.protocol.Addressees;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Excerpt;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Writer;
import io.kestrel.stream.LogCommand;
import io.kestrel.stream.Source;
import io.kestrel.stream.apply.Applied;
import io.kestrel.stream.apply.MachineAdapter;
import io.kestrel.stream.apply.Proposer;
import java.util.ArrayDeque;
import java.util.Deque;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** On a leader, copies its share of a results stream from the bus into the log. The inlet's tail is the cursor, committed with its effects. */
public final class ResultIntake {
    private static final long RETRY_NS = 2_000_000;
    private static final long FAILED_RETRY_NS = 1_000_000_000;
    private static final long COMMIT_NS = 200_000_000;

    private record Unsent(Excerpt excerpt, int windowBytes, long neededSequence) {}

    private final Platform platform;
    private final String stream;
    private final String receipts;
    private final int omsGroup;
    private final Writer picked = new Writer();
    private final Source source;
    private final MachineAdapter adapter;
    private final Proposer proposer;
    private final RefillPace pace;
    private final ReceiptGate gate;
    private boolean leading;
    private @Nullable Reading reading;
    private long retryNs;
    private long nextCommitNs;
    private String trouble = "";

    /** The group has been found to lack a result of its own after this ID. */
    private long lackingAfterId = -1;

    private Position lastStart = Position.START;

    public ResultIntake(
            Platform platform, String stream, int omsGroup, Source source, MachineAdapter adapter, Proposer proposer) {
        this.omsGroup = omsGroup;
        this.platform = platform;
        this.stream = stream;
        this.source = source;
        this.adapter = adapter;
        this.proposer = proposer;
        this.receipts = Streams.receipts(Streams.source(stream), omsGroup);
        this.pace = new RefillPace(platform.nanoTime());
        this.gate = new ReceiptGate(adapter, Streams.source(stream), omsGroup);
    }

    public void lead(boolean nowLeading) {
        leading = nowLeading;
        trouble = "";
        nextCommitNs = platform.nanoTime();
        restart(0);
    }

    public String stream() {
        return stream;
    }

    public boolean isInSight() {
        return source.isInSight();
    }

    /** Why the stream cannot be read, or empty. */
    public String stuck() {
        return trouble;
    }

    public void poll(long nowNs) {
        if (leading && reading == null && platform.nanoTime() - retryNs >= 0) {
            Position tail = adapter.inlet(stream).tail();
            if (Generations.isFounding(tail) && !tail.equals(lastStart)) {
                // What could not be read has been passed over, and no result may come for long.
                trouble = "";
            }
            lastStart = tail;
            reading = new Reading(tail);
            source.readAfter(reading.kept, reading);
        }
        if (leading && nowNs - nextCommitNs >= 0) {
            nextCommitNs = nowNs + COMMIT_NS;
            long appliedId = adapter.inlet(stream).tail().id();
            source.commit(source.isEarly() ? Math.min(appliedId, heldId()) : appliedId);
            pace.noteReceipts(adapter.inlet(receipts).tail().id(), nowNs);
        }
        source.poll(nowNs);
    }

    public void onReceiptsProposed(String name, long lastSequence) {
        if (name.equals(receipts)) {
            gate.onProposed(lastSequence);
        }
    }

    /** Proposes what has been read, as far as the receipts and the pace allow. */
    public void flush() {
        if (reading != null) {
            reading.proposeUnsent();
        }
    }

    /**
     * The bus holds every result that has been applied, up to this one. A bus can lose its tail, so its word counts only
     * while the reading that brought it goes on.
     */
    public long heldId() {
        return reading != null && source.isInSight() ? reading.heldId : 0;
    }

    private void restart(long waitNs) {
        if (reading != null) {
            source.release();
        }
        reading = null;
        gate.forget();
        retryNs = platform.nanoTime() + waitNs;
    }

    private final class Reading implements Source.Sink {
        /** The source's window bounds it. */
        private final Deque<Unsent> unsent = new ArrayDeque<>();

        private boolean refused;
        private boolean incomplete;

        /** An empty excerpt counts too. */
        private int unappliedBytes;

        private long heldId;

        /** Where the next excerpt must start. */
        private Position kept;

        /** While it looks beyond a gap for proof that the gap had nothing for this group. */
        private boolean crossing;

        Reading(Position after) {
            kept = after;
        }

        /**
         * The excerpt that ends a crossing spans the gap. The machine follows the chain of this group's results in it, and
         * refuses it if one is missing. A result that names no group shows as much for all but the first group.
         */
        @Override
        public void onBlock(Block block) {
            Excerpt excerpt = Excerpt.of(block, omsGroup, picked);
            if (crossing
                    && excerpt.lastPickedId() == 0
                    && Addressees.areIn(block.messages().getByte(1))) {
                source.credit(block.messages().capacity());
                return;
            }
            keep(crossing ? kept : excerpt.after(), excerpt, block.messages().capacity());
            crossing = false;
            proposeUnsent();
        }

        /** A group that was added after a repair has the repair's gap before its first result. */
        @Override
        public void onGap(String cause, Position end) {
            if (lackingAfterId == kept.id() || Generations.of(end.id()) != Generations.of(kept.id())) {
                onFailure(cause);
            } else {
                alarm(cause);
                crossing = true;
                source.readAfter(end, this);
            }
        }

        @Override
        public void onExcerpt(Excerpt excerpt) {
            keep(excerpt.after(), excerpt, excerpt.windowBytes());
        }

        @Override
        public void onHeld(long lastId) {
            heldId = lastId;
        }

        void proposeUnsent() {
            while (!unsent.isEmpty()
                    && gate.lets(unsent.getFirst().neededSequence)
                    && pace.hasRoom(unappliedBytes, platform.nanoTime())) {
                Unsent next = unsent.removeFirst();
                pace.onPassed(next.excerpt, platform.nanoTime());
                propose(next.excerpt, next.windowBytes);
            }
        }

        private void keep(Position after, Excerpt read, int windowBytes) {
            kept = read.last();
            DirectBuffer copy = Writer.copyOf(read.messages());
            unsent.addLast(new Unsent(
                    new Excerpt(after, read.last(), read.lastPickedId(), read.checksum(), copy),
                    windowBytes,
                    gate.neededBy(read)));
        }

        private void propose(Excerpt excerpt, int bytes) {
            if (refused) {
                return;
            }
            int excerptBytes = excerpt.windowBytes();
            unappliedBytes += excerptBytes;
            long lastId = excerpt.last().id();
            proposer.propose(
                    new LogCommand.Intake(stream, excerpt), applied -> onApplied(applied, lastId, excerptBytes, bytes));
        }

        /** After a refusal the blocks already in the log must drain, or they could move the tail under a new reading. */
        private void onApplied(Applied applied, long lastId, int excerptBytes, int bytes) {
            if (applied.refusal() == null) {
                proposer.time(stream, lastId);
            }
            unappliedBytes -= excerptBytes;
            refused |= applied.refusal() != null;
            incomplete |= applied.refusal() == NodeMessage.Refusal.INCOMPLETE;
            if (this.equals(reading) && !refused) {
                trouble = crossing ? trouble : "";
                source.credit(bytes);
            } else if (this.equals(reading) && unappliedBytes == 0 && incomplete) {
                lackingAfterId = adapter.inlet(stream).tail().id();
                onFailure("a result for this group is missing after ID " + lackingAfterId);
            } else if (this.equals(reading) && unappliedBytes == 0) {
                restart(RETRY_NS);
            }
        }

        @Override
        public void onFailure(String cause) {
            alarm(cause);
            restart(FAILED_RETRY_NS);
        }

        private void alarm(String cause) {
            if (!cause.equals(trouble)) {
                platform.log("ALARM: cannot read " + stream + ": " + cause);
            }
            trouble = cause;
        }
    }
}
