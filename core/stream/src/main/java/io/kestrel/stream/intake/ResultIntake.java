package io.kestrel.stream.intake;

import io.kestrel.platform.Platform;
import io.kestrel.protocol.Addressees;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Excerpt;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Writer;
import io.kestrel.stream.Source;
import io.kestrel.stream.apply.MachineAdapter;
import io.kestrel.stream.apply.Proposer;
import org.jspecify.annotations.Nullable;

/**
 * On a leader, copies its share of a results stream from the bus into the log. The inlet's tail is the cursor, committed with its effects.
 *
 * <p>While the bus is late, the same results come from matching. The bus is still read, since trades and the trim wait
 * for its word, and it takes over once it has the next result. See journal/bus-outage.md.
 */
public final class ResultIntake {
    private static final long RETRY_NS = 2_000_000;
    private static final long FAILED_RETRY_NS = 1_000_000_000;
    private static final long COMMIT_NS = 200_000_000;

    private final Platform platform;
    private final String stream;
    private final String receipts;
    private final int omsGroup;
    private final Writer picked = new Writer();
    private final Source bus;
    private final MatchingSource matching;
    private final MachineAdapter adapter;
    private final Proposer proposer;
    private final RefillPace pace;
    private final ReceiptGate gate;
    private final BusLag lag = new BusLag();
    private boolean leading;
    private @Nullable Reading reading;
    private long retryNs;
    private long nextCommitNs;
    private long nextLookNs;
    private String trouble = "";
    private boolean fromMatching;

    /** The group has been found to lack a result of its own after this ID. */
    private long lackingAfterId = -1;

    private Position lastStart = Position.START;

    public ResultIntake(
            Platform platform,
            String stream,
            int omsGroup,
            Source bus,
            MatchingSource matching,
            MachineAdapter adapter,
            Proposer proposer) {
        this.omsGroup = omsGroup;
        this.platform = platform;
        this.stream = stream;
        this.bus = bus;
        this.matching = matching;
        this.adapter = adapter;
        this.proposer = proposer;
        this.receipts = Streams.receipts(Streams.source(stream), omsGroup);
        this.pace = new RefillPace(platform.nanoTime());
        this.gate = new ReceiptGate(adapter, Streams.source(stream), omsGroup);
    }

    public void lead(boolean nowLeading) {
        leading = nowLeading;
        trouble = "";
        fromMatching = false;
        nextCommitNs = platform.nanoTime();
        nextLookNs = nextCommitNs;
        restart(0);
        lag.forget();
        matching.lead(leading);
    }

    public String stream() {
        return stream;
    }

    public boolean isInSight() {
        return bus.isInSight();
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
            bus.readAfter(tail, reading.fromBus);
        }
        if (leading && nowNs - nextCommitNs >= 0) {
            nextCommitNs = nowNs + COMMIT_NS;
            // The bus would trim what this group has from matching, and has yet to pass over there.
            long readId = Math.min(adapter.inlet(stream).tail().id(), reading == null ? Long.MAX_VALUE : reading.busId);
            bus.commit(bus.isEarly() ? Math.min(readId, heldId()) : readId);
            pace.noteReceipts(adapter.inlet(receipts).tail().id(), nowNs);
        }
        if (reading != null && nowNs - nextLookNs >= 0) {
            nextLookNs = nowNs + BusLag.LOOK_NS;
            if (reading.isOutdated(nowNs)) {
                reading.queue.close();
            } else {
                reading.chooseSource();
            }
        }
        bus.poll(nowNs);
        matching.poll(nowNs);
    }

    /** Call it whenever the machine is at rest. */
    public void lookAtMachine() {
        matching.lookAtMachine();
    }

    public void onReceiptsProposed(String name, long lastSequence) {
        if (name.equals(receipts)) {
            gate.onProposed(lastSequence);
        }
    }

    /** Proposes what has been read, as far as the receipts and the pace allow. */
    public void flush() {
        if (reading != null) {
            reading.queue.flush();
        }
    }

    /**
     * The bus holds every result that has been applied, up to this one. A bus can lose its tail, so its word counts only
     * while the reading that brought it goes on.
     */
    public long heldId() {
        return reading != null && bus.isInSight() ? reading.heldId : 0;
    }

    private void restart(long waitNs) {
        if (reading != null) {
            bus.release();
            matching.release();
        }
        reading = null;
        gate.forget();
        retryNs = platform.nanoTime() + waitNs;
    }

    private void alarm(String cause) {
        if (!cause.equals(trouble)) {
            platform.log("ALARM: cannot read " + stream + ": " + cause);
        }
        trouble = cause;
    }

    private void noteSource(boolean isMatching, Position after) {
        if (fromMatching != isMatching) {
            fromMatching = isMatching;
            platform.log("reading " + stream + " after " + after.id()
                    + (isMatching ? " from matching, because the bus is late" : " from the bus again"));
        }
    }

    /** Takes each excerpt from whichever source has the one that follows. */
    private final class Reading implements ResultQueue.Listener, MatchingSource.Sink {
        private final ResultQueue queue;
        private FromBus fromBus = new FromBus();
        private boolean busFailed;
        private long heldId;

        /** How far the bus has been read. */
        private long busId;

        Reading(Position after) {
            queue = new ResultQueue(platform, stream, after, proposer, gate, pace, this);
            busId = after.id();
        }

        /** The bus is due another try, or the log has passed over results that this has yet to read. */
        boolean isOutdated(long nowNs) {
            return (busFailed && nowNs - retryNs >= 0)
                    || adapter.inlet(stream).tail().id() > queue.end().id();
        }

        void chooseSource() {
            lag.look(matching.endId(), busId, queue.hasRoom());
            matching.askForEnd();
            if (!lag.isLate()) {
                matching.release();
            } else if (queue.hasRoom()) {
                matching.readAfter(queue.end().id(), this);
            }
        }

        @Override
        public void onExcerpt(Excerpt excerpt, ResultQueue.Sender sender) {
            if (excerpt.after().equals(queue.end())) {
                noteSource(true, excerpt.after());
                queue.add(excerpt, excerpt.windowBytes(), sender);
            } else {
                matching.release();
            }
        }

        @Override
        public void onBroken(boolean incomplete) {
            if (this.equals(reading) && incomplete) {
                lackingAfterId = adapter.inlet(stream).tail().id();
                alarm("a result for this group is missing after ID " + lackingAfterId);
                restart(FAILED_RETRY_NS);
            } else if (this.equals(reading)) {
                restart(RETRY_NS);
            }
        }

        /** One call of {@link Source#readAfter}, or two across a gap. */
        private final class FromBus implements Source.Sink, ResultQueue.Sender {
            /** While it looks beyond a gap for proof that the gap had nothing for this group: where that began. */
            private @Nullable Position crossingFrom;

            /**
             * The excerpt that ends a crossing spans the gap. The machine follows the chain of this group's results in it, and
             * refuses it if one is missing. A result that names no group shows as much for all but the first group.
             */
            @Override
            public void onBlock(Block block) {
                Excerpt excerpt = Excerpt.of(block, omsGroup, picked);
                Position after = crossingFrom != null ? crossingFrom : excerpt.after();
                if (crossingFrom != null
                        && excerpt.lastPickedId() == 0
                        && Addressees.areIn(block.messages().getByte(1))) {
                    bus.credit(block.messages().capacity());
                    return;
                }
                crossingFrom = null;
                take(after, excerpt, block.messages().capacity());
                queue.flush();
            }

            /** A group that was added after a repair has the repair's gap before its first result. */
            @Override
            public void onGap(String cause, Position end) {
                Position from = queue.end();
                if (end.id() <= from.id()) {
                    readOnAtTheEnd();
                } else if (lackingAfterId == from.id() || Generations.of(end.id()) != Generations.of(from.id())) {
                    onFailure(cause);
                } else {
                    alarm(cause);
                    crossingFrom = from;
                    bus.readAfter(end, this);
                }
            }

            @Override
            public void onExcerpt(Excerpt excerpt) {
                take(excerpt.after(), excerpt, excerpt.windowBytes());
            }

            @Override
            public void onHeld(long lastId) {
                heldId = lastId;
            }

            /** Matching may have what the bus cannot give, so the reading goes on until the next try. */
            @Override
            public void onFailure(String cause) {
                alarm(cause);
                bus.release();
                heldId = 0;
                busFailed = true;
                retryNs = platform.nanoTime() + FAILED_RETRY_NS;
            }

            @Override
            public void onApplied(int windowBytes) {
                if (Reading.this.equals(reading) && this.equals(fromBus) && !busFailed) {
                    trouble = crossingFrom != null ? trouble : "";
                    bus.credit(windowBytes);
                }
            }

            private void take(Position after, Excerpt excerpt, int windowBytes) {
                if (excerpt.last().id() <= queue.end().id()) {
                    busId = excerpt.last().id();
                    onApplied(windowBytes);
                    return;
                }
                lag.onOvertaken();
                matching.release();
                if (after.equals(queue.end())) {
                    noteSource(false, after);
                    busId = excerpt.last().id();
                    queue.add(excerpt, windowBytes, this);
                } else {
                    readOnAtTheEnd();
                }
            }

            /** An excerpt cannot be cut, since it lacks the other groups' results that its checksums cover. */
            private void readOnAtTheEnd() {
                fromBus = new FromBus();
                busId = queue.end().id();
                bus.readAfter(queue.end(), fromBus);
            }
        }
    }
}
