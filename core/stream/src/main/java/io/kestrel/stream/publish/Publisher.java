package io.kestrel.stream.publish;

import static java.util.Objects.requireNonNull;

import io.kestrel.platform.Platform;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Lineage;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Pressure;
import io.kestrel.protocol.Reader;
import io.kestrel.stream.Bookmarks;
import io.kestrel.stream.LogCommand;
import io.kestrel.stream.Receiver;
import io.kestrel.stream.Registry;
import io.kestrel.stream.SendersTime;
import io.kestrel.stream.apply.Proposer;
import io.kestrel.stream.buffer.Cursor;
import io.kestrel.stream.buffer.MessageBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Sends one stream to one receiver while this node leads: fence, read the tail, check it against this node's history,
 * then go on from there. After any doubt it starts again from the fence.
 */
public final class Publisher {
    private static final int BLOCK_BYTES = 128 << 10;
    private static final int WINDOW_BYTES = 2 << 20;
    private static final long RETRY_NS = 20_000_000;
    private static final long ALARM_RETRY_NS = 1_000_000_000;

    /** While idle, how often to ask for the tail, which brings the consumers' progress with it. */
    private static final long PROBE_NS = 100_000_000;

    private static final long LONG_AT_GATE_NS = 1_000_000_000;
    private static final long NOTABLE_REFILL = 100_000;

    /** Says how many bytes of the next block's first messages may go yet. */
    @FunctionalInterface
    public interface Gate {
        int bytesLet(Block block);
    }

    private record Sent(long lastId, int bytes) {}

    private final Platform platform;
    private final MessageBuffer buffer;
    private final Receiver receiver;
    private final String destination;
    private final Proposer proposer;
    private final TrimMargin margin;
    private Gate gate = block -> block.messages().capacity();
    private IntSupplier rules = () -> 0;
    private SendersTime time = SendersTime.NONE;
    private @Nullable Epoch epoch;
    private @Nullable Attempt attempt;
    private long retryNs;
    private long publishedId;
    private long consumedId;
    private @Nullable Pressure pressure;
    private long pressureNs;
    private String trouble = "";
    private boolean silentWhileStalled;

    public Publisher(
            Platform platform,
            MessageBuffer buffer,
            Receiver receiver,
            String destination,
            Proposer proposer,
            long marginNs) {
        this.platform = platform;
        this.buffer = buffer;
        this.receiver = receiver;
        this.destination = destination;
        this.proposer = proposer;
        this.margin = new TrimMargin(marginNs);
    }

    public Publisher behind(Gate newGate) {
        gate = newGate;
        return this;
    }

    /** For a receiver that takes each call for a sign of life: a group that cannot commit then asks it nothing. */
    public Publisher silentWhileStalled() {
        silentWhileStalled = true;
        return this;
    }

    /** For a stream with deadlines. */
    public Publisher telling(SendersTime deadlinesTime) {
        time = deadlinesTime;
        return this;
    }

    /** Tells it which rules its group has started, and so whether the log may hold {@link Bookmarks} and a {@link Registry}. */
    public Publisher under(IntSupplier startedRules) {
        rules = startedRules;
        return this;
    }

    /** Starts publishing under an epoch, or stops if it is null. */
    public void lead(@Nullable Epoch newEpoch) {
        epoch = newEpoch;
        publishedId = 0;
        consumedId = 0;
        trouble = "";
        pressure = null;
        margin.takeBackTo(0);
        restart(0);
    }

    /** How much the receiver durably holds. */
    public long publishedId() {
        return Math.max(publishedId, buffer.trimmedId());
    }

    /** How much the receiver's consumers are known to have durably committed. */
    public long consumedId() {
        return receiver.outlivesRestores() ? consumedId : Math.max(consumedId, buffer.trimmedId());
    }

    /** How much has been consumed, and then held by the receiver for the margin. */
    public long unneededId() {
        return margin.passedId();
    }

    /** What an operator should know about the receiver, although publishing goes on. */
    public List<String> notes() {
        return receiver.notes();
    }

    public List<String> alarms() {
        return receiver.alarms();
    }

    public boolean awaitsConfirmedConsumers() {
        return receiver.awaitsConfirmedConsumers();
    }

    public List<BusCall.Cursor> consumers() {
        return receiver.consumers();
    }

    /** The least that the receiver is known to have. */
    public Pressure pressure() {
        return pressure == null ? Pressure.NONE : pressure;
    }

    public boolean hasHeardOfPressureSince(long sinceNs) {
        return pressure() != Pressure.NONE && pressureNs - sinceNs >= 0;
    }

    /** Whether the receiver has told this leader its pressure. */
    public boolean knowsPressure() {
        return pressure != null;
    }

    public boolean isInSight() {
        return receiver.isInSight();
    }

    /** Whether the receiver has answered a fence, and its tail has been checked. */
    public boolean isFlowing() {
        return attempt != null && attempt.checked;
    }

    /** Why nothing is being published, or empty. */
    public String stuck() {
        if (epoch == null) {
            return "";
        }
        if (attempt != null && attempt.cursor != null && attempt.cursor.isAtHole()) {
            return "a peer has yet to supply the messages after " + attempt.cursor.id();
        }
        if (attempt != null && attempt.atGate != null && platform.nanoTime() - attempt.gatedNs > LONG_AT_GATE_NS) {
            return "the bus has yet to commit the results behind the messages after "
                    + attempt.atGate.after().id();
        }
        return isFlowing() ? "" : trouble.isEmpty() ? "waiting for " + destination : trouble;
    }

    /** Returns whether more could be sent at once. */
    public boolean poll(long nowNs) {
        receiver.poll(nowNs);
        // A restart in this very turn is later than nowNs, and the next turn may be a tick away.
        if (epoch != null && attempt == null && platform.nanoTime() - retryNs >= 0) {
            attempt = new Attempt(nowNs);
            receiver.fence(epoch, attempt);
        }
        return attempt != null && attempt.poll(nowNs);
    }

    private void restart(long waitNs) {
        if (attempt != null) {
            receiver.release();
        }
        attempt = null;
        retryNs = platform.nanoTime() + waitNs;
    }

    /** Keeps looking, so that output resumes by itself once an operator has repaired the receiver. */
    private void alarm(String cause) {
        String message = "ALARM: " + destination + " " + cause;
        if (!message.equals(trouble)) {
            platform.log(message);
        }
        trouble = message;
        consumedId = 0;
        margin.takeBackTo(0);
        restart(ALARM_RETRY_NS);
    }

    /** One fence and what is sent under it. */
    private final class Attempt implements Receiver.Session {
        private final Deque<Sent> unconfirmed = new ArrayDeque<>();
        private int unconfirmedBytes;
        private @Nullable Cursor cursor;
        private @Nullable Block atGate;
        private long gatedNs;
        private Position fencedTail = Position.START;
        private boolean checked;
        private boolean waiting = true;
        private long sinceNs;
        private long fencedNs;
        private long refillLastId;

        Attempt(long nowNs) {
            sinceNs = nowNs;
        }

        boolean poll(long nowNs) {
            if (waiting && nowNs - sinceNs > receiver.timeoutNs()) {
                onFailure("no answer");
                return false;
            }
            if (cursor == null) {
                return false;
            }
            if (cursor.isTrimmed()) {
                alarm("holds " + buffer.name() + " through " + cursor.id() + ", but it is trimmed through "
                        + buffer.trimmedId());
                return false;
            }
            if (!checked && !check(cursor.position())) {
                return false;
            }
            Block block = unconfirmedBytes < WINDOW_BYTES ? next(cursor) : null;
            if (block != null) {
                unconfirmed.addLast(new Sent(block.last().id(), block.messages().capacity()));
                unconfirmedBytes += block.messages().capacity();
                send(block, nowNs);
            } else if (!waiting && nowNs - sinceNs > PROBE_NS && !(silentWhileStalled && proposer.isStalled(nowNs))) {
                Position sent = atGate != null ? atGate.after() : requireNonNull(cursor.position());
                send(Block.of(sent, 0, new UnsafeBuffer(new byte[0])), nowNs);
            }
            return block != null && block.last().id() < buffer.lastId();
        }

        private @Nullable Block next(Cursor from) {
            Block block = atGate != null ? atGate : from.next(Long.MAX_VALUE, BLOCK_BYTES);
            int bytes = block == null ? 0 : gate.bytesLet(block);
            if (block == null || bytes == block.messages().capacity()) {
                atGate = null;
                return block;
            }
            if (atGate != null && bytes == 0) {
                return null;
            }
            DirectBuffer kept = (atGate != null ? atGate : block.copy()).messages();
            DirectBuffer first = new UnsafeBuffer(kept, 0, bytes);
            Block passed = Block.of(block.after(), (int) Block.countIn(first), first);
            atGate = new Block(passed.last(), block.last(), new UnsafeBuffer(kept, bytes, kept.capacity() - bytes));
            gatedNs = platform.nanoTime();
            return bytes == 0 ? null : passed;
        }

        private void send(Block block, long nowNs) {
            if (!waiting) {
                waiting = true;
                sinceNs = nowNs;
            }
            receiver.append(block);
        }

        private boolean check(@Nullable Position own) {
            if (own != null && !own.equals(fencedTail)) {
                alarm("holds other messages than this node in " + buffer.name() + ", through " + own.id());
            } else if (own != null) {
                checked = true;
                trouble = "";
                platform.log("publishing " + buffer.name() + " to " + destination + " after " + own.id() + ", with "
                        + (buffer.lastId() - own.id()) + " to refill");
            }
            return checked;
        }

        @Override
        public void onTail(Position held, long consumed, Pressure reported) {
            if (!this.equals(attempt)) {
                return;
            }
            boolean founding = held.id() < buffer.trimmedId()
                    && receiver.startsAtFounding()
                    && Generations.isFounding(buffer.trimmed());
            Position tail = founding ? buffer.trimmed() : held;
            if (tail.id() > buffer.lastId()) {
                alarm("holds " + buffer.name() + " through " + tail.id() + ", but this group has produced only "
                        + buffer.lastId());
                return;
            }
            if (cursor == null) {
                cursor = new Cursor(buffer, tail.id());
                fencedTail = tail;
                publishedId = tail.id();
                margin.takeBackTo(tail.id());
                fencedNs = platform.nanoTime();
                refillLastId = buffer.lastId();
            }
            while (!unconfirmed.isEmpty() && unconfirmed.getFirst().lastId <= tail.id()) {
                unconfirmedBytes -= unconfirmed.removeFirst().bytes;
            }
            waiting = !unconfirmed.isEmpty();
            sinceNs = platform.nanoTime();
            pressure = reported;
            pressureNs = sinceNs;
            if (checked) {
                // A receiver with another history says nothing about what has been consumed of this one.
                publishedId = Math.max(publishedId, tail.id());
                // No message lies between what the receiver holds and a founding.
                consumedId = founding && consumed >= held.id() ? tail.id() : Math.min(consumed, publishedId);
                margin.onHeld(consumedId, sinceNs);
                logRefill();
            }
        }

        private void logRefill() {
            long count = refillLastId - fencedTail.id();
            if (count >= NOTABLE_REFILL && publishedId >= refillLastId) {
                platform.log("refilled " + count + " of " + buffer.name() + " in " + (sinceNs - fencedNs) / 1_000_000
                        + " ms");
                refillLastId = 0;
            }
        }

        @Override
        public void onFailure(String cause) {
            if (this.equals(attempt)) {
                String message = destination + ": " + cause;
                if (!message.equals(trouble)) {
                    platform.log("publishing " + buffer.name() + " stopped by " + message);
                }
                trouble = message;
                restart(checked ? 0 : RETRY_NS);
            }
        }

        @Override
        public SendersTime time() {
            return time;
        }

        @Override
        public Lineage lineage() {
            return proposer.lineage();
        }

        @Override
        public void onProof(Lineage proof) {
            proposer.onProof(proof);
        }

        @Override
        public Position trimmed() {
            return buffer.trimmed();
        }

        @Override
        public void reserve(String stream, long offsets, Runnable reserved) {
            if (rules.getAsInt() < Bookmarks.RESERVING_SINCE_RULES) {
                reserved.run();
            } else {
                proposer.propose(new LogCommand.ReserveOffsets(stream, offsets), applied -> reserved.run());
            }
        }

        @Override
        public void bookmark(Bookmarks.Mark mark, boolean afterGap, LongConsumer lacking) {
            // So any trim beyond it is in the log before this entry, and is applied before anything is sent from there.
            margin.takeBackTo(mark.id());
            if (rules.getAsInt() < Bookmarks.SINCE_RULES) {
                lacking.accept(0);
                return;
            }
            proposer.propose(new LogCommand.Bookmark(mark, afterGap), applied -> {
                DirectBuffer reply = requireNonNull(applied.reply());
                lacking.accept(new Reader().wrap(reply, 0, reply.capacity()).varint());
            });
        }

        @Override
        public boolean ownsNames() {
            return rules.getAsInt() >= Registry.OWNED_SINCE_RULES;
        }

        @Override
        public void replace(long seenVersion, Registry next, Consumer<Registry> kept) {
            if (ownsNames()) {
                proposer.propose(
                        new LogCommand.ReplaceRegistry(seenVersion, next),
                        applied -> kept.accept(Registry.CODEC.decode(requireNonNull(applied.reply()))));
            } else if (rules.getAsInt() >= Bookmarks.SINCE_RULES) {
                proposer.propose(new LogCommand.KeepRegistry(Registry.unseen(next.stream())), applied -> {
                    var reply = (LogCommand.KeepRegistry) LogCommand.CODEC.decode(requireNonNull(applied.reply()));
                    kept.accept(reply.registry());
                });
            } else {
                Receiver.Session.super.replace(seenVersion, next, kept);
            }
        }

        @Override
        public void confirmLeadership(Runnable confirmed) {
            proposer.confirm(() -> {
                if (this.equals(attempt)) {
                    confirmed.run();
                }
            });
        }
    }
}
