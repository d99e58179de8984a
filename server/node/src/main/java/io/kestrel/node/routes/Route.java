package io.kestrel.node.routes;

import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Pressure;
import io.kestrel.stream.apply.Proposer;
import io.kestrel.stream.buffer.MessageBuffer;
import io.kestrel.stream.publish.Publisher;
import io.kestrel.stream.publish.Trimmer;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where one of a node's streams goes, and when it may be trimmed. */
public final class Route {
    public final MessageBuffer buffer;

    private final List<Publisher> publishers;
    private final LongSupplier consumedId;
    private final Trimmer trimmer;
    private Pressure pressure = Pressure.NONE;
    private boolean closesVenue = true;

    /** A stream that is pushed to receivers, and trimmed once none of them needs it. */
    Route(MessageBuffer buffer, Proposer proposer, List<Publisher> publishers) {
        this(
                buffer,
                publishers,
                () -> publishers.stream().mapToLong(Publisher::consumedId).min().orElse(0),
                new Trimmer(
                        buffer,
                        proposer,
                        () -> publishers.stream()
                                .mapToLong(Publisher::unneededId)
                                .min()
                                .orElse(0)));
    }

    /** A stream that readers subscribe to, and that is trimmed by a rule of its own. */
    public Route(MessageBuffer buffer, Proposer proposer, LongSupplier consumedId, LongSupplier unneededId) {
        this(
                buffer,
                List.of(),
                () -> Math.max(buffer.trimmed().id(), consumedId.getAsLong()),
                new Trimmer(buffer, proposer, unneededId));
    }

    private Route(MessageBuffer buffer, List<Publisher> publishers, LongSupplier consumedId, Trimmer trimmer) {
        this.buffer = buffer;
        this.publishers = publishers;
        this.consumedId = consumedId;
        this.trimmer = trimmer;
    }

    /** Keeps this stream's pressure from the venue as a whole. */
    public Route apart() {
        closesVenue = false;
        return this;
    }

    boolean closesVenue() {
        return closesVenue;
    }

    void lead(@Nullable Epoch epoch, long nowNs) {
        publishers.forEach(publisher -> publisher.lead(epoch));
        trimmer.reset(nowNs);
    }

    boolean poll(long nowNs, boolean leading) {
        boolean more = false;
        for (int i = 0; i < publishers.size(); i++) {
            more |= publishers.get(i).poll(nowNs);
        }
        if (leading) {
            trimmer.poll(nowNs);
        }
        return more;
    }

    /** Cancel-only from 80% of the budget and full from 90%. Each ends 5% lower, so that the venue does not flap. */
    Pressure pressure(long budgetBytes) {
        long percent = buffer.heldBytes() * 100 / budgetBytes;
        pressure = percent >= (pressure == Pressure.FULL ? 85 : 90)
                ? Pressure.FULL
                : percent >= (pressure == Pressure.NONE ? 80 : 75) ? Pressure.CANCEL_ONLY : Pressure.NONE;
        return pressure;
    }

    boolean isInSight() {
        return publishers.stream().allMatch(Publisher::isInSight);
    }

    Pressure receiverPressure() {
        return publishers.stream().map(Publisher::pressure).reduce(Pressure.NONE, Pressure::worse);
    }

    boolean hasHeardOfPressureSince(long sinceNs) {
        return publishers.stream().anyMatch(publisher -> publisher.hasHeardOfPressureSince(sinceNs));
    }

    boolean knowsReceiverPressure() {
        return publishers.stream().allMatch(Publisher::knowsPressure);
    }

    public boolean awaitsConfirmedConsumers() {
        return publishers.stream().anyMatch(Publisher::awaitsConfirmedConsumers);
    }

    Stream<String> alarms() {
        return publishers.stream().flatMap(publisher -> publisher.alarms().stream());
    }

    NodeStatus.Output status() {
        long publishedId =
                publishers.stream().mapToLong(Publisher::publishedId).min().orElse(buffer.lastId());
        String stuck = publishers.stream()
                .map(Publisher::stuck)
                .filter(cause -> !cause.isEmpty())
                .collect(Collectors.joining("; "));
        return new NodeStatus.Output(
                buffer.name(),
                buffer.last(),
                buffer.trimmed(),
                publishedId,
                Math.min(consumedId.getAsLong(), buffer.lastId()),
                buffer.heldBytes(),
                buffer.diskReads(),
                buffer.peerReads(),
                stuck,
                publishers.stream()
                        .flatMap(publisher -> publisher.consumers().stream())
                        .toList(),
                publishers.stream()
                        .flatMap(publisher -> publisher.notes().stream())
                        .toList());
    }
}
