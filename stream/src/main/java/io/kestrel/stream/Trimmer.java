package io.kestrel.stream;

import io.kestrel.protocol.Position;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Proposes trims on the leader. Deletion follows the committed entry, on every node. */
public final class Trimmer {
    private static final long EVERY_NS = 100_000_000;

    private record Sample(long timeNs, long id) {}

    private final MessageBuffer buffer;
    private final Proposer proposer;
    private final LongSupplier unneededId;
    private final long marginNs;
    private final Deque<Sample> samples = new ArrayDeque<>();
    private long nextNs;
    private @Nullable Cursor target;

    /** Trims what {@code unneededId} has allowed for {@code marginNs}, and still allows. */
    public Trimmer(MessageBuffer buffer, Proposer proposer, LongSupplier unneededId, long marginNs) {
        this.buffer = buffer;
        this.proposer = proposer;
        this.unneededId = unneededId;
        this.marginNs = marginNs;
    }

    public void reset(long nowNs) {
        samples.clear();
        target = null;
        nextNs = nowNs;
    }

    public void poll(long nowNs) {
        if (nowNs - nextNs >= 0) {
            nextNs = nowNs + EVERY_NS;
            long allowed = Math.min(unneededId.getAsLong(), buffer.lastId());
            samples.removeIf(sample -> sample.id > allowed);
            samples.addLast(new Sample(nowNs, allowed));
            long id = 0;
            while (!samples.isEmpty() && nowNs - samples.getFirst().timeNs >= marginNs) {
                id = samples.removeFirst().id;
            }
            if (id > buffer.trimmedId() && (target == null || target.isAtHole() || target.isTrimmed())) {
                target = new Cursor(buffer, id);
            }
        }
        // The entry carries the checksum at the trim point, so that a tail can still be checked there.
        Position through = target == null ? null : target.position();
        if (through != null) {
            target = null;
            if (through.id() <= unneededId.getAsLong()) {
                proposer.propose(new LogCommand.Trim(buffer.name(), through), applied -> {});
            }
        }
    }
}
