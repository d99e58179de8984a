package io.kestrel.node;

import io.kestrel.config.ClusterConfig;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Streams;
import io.kestrel.stream.BusAccess;
import io.kestrel.stream.Intake;
import io.kestrel.stream.MessageBuffer;
import io.kestrel.stream.Proposer;
import io.kestrel.stream.Publisher;
import io.kestrel.stream.TrimMargin;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The map of the exchange: where each of this group's streams goes, and what it reads from the bus. */
final class Routes {
    private final Parts parts;
    private BuiltInBus groups;
    private BusAccess bus;
    private final NavigableMap<String, Route> routes = new TreeMap<>();
    private final List<Intake> intakes = new ArrayList<>();
    private List<Route> polled = List.of();
    private @Nullable Epoch epoch;

    Routes(Parts parts, BuiltInBus groups, BusAccess bus) {
        this.parts = parts;
        this.groups = groups;
        this.bus = bus;
        addIntakes();
    }

    /** A route to a group that was not in the file had nobody to dial, and is made again. */
    void onGrowth(ClusterConfig grown) {
        BuiltInBus known = groups;
        groups = new BuiltInBus(parts.platform(), grown, known.key());
        bus = bus instanceof BuiltInBus ? groups : bus;
        if (!parts.kind().equals("bus")) {
            routes.keySet()
                    .removeIf(stream -> groupOf(stream)
                            .filter(group -> known.config().members(group).isEmpty())
                            .isPresent());
        }
        addIntakes();
    }

    private void addIntakes() {
        while (parts.kind().equals("oms") && intakes.size() < groups.config().groups("matching")) {
            String results = Streams.results(intakes.size() + 1);
            Intake intake = new Intake(
                    parts.platform(),
                    results,
                    Streams.source(parts.group()),
                    bus.source(results, parts.group()),
                    parts.host(),
                    parts.proposer());
            intake.lead(epoch != null);
            intakes.add(intake);
        }
    }

    /** The group that a stream goes straight to, if it does. */
    private static Optional<String> groupOf(String stream) {
        return switch (Streams.kind(stream)) {
            case "orders" -> Optional.of("matching-" + Streams.destination(stream));
            case "receipts" -> Optional.of("oms-" + Streams.destination(stream));
            default -> Optional.empty();
        };
    }

    private Route routeOf(MessageBuffer buffer) {
        String stream = buffer.name();
        Proposer proposer = parts.proposer();
        if (parts.kind().equals("bus")) {
            LongSupplier consumedId = () -> parts.host().machine().trimLimit(stream);
            TrimMargin margin = new TrimMargin(groups.trimMarginNs());
            return new Route(buffer, proposer, consumedId, () -> {
                margin.onHeld(consumedId.getAsLong(), parts.platform().nanoTime());
                return margin.passedId();
            });
        }
        return switch (Streams.kind(stream)) {
            case "orders", "receipts" ->
                new Route(
                        buffer,
                        proposer,
                        List.of(toGroup(buffer, groupOf(stream).orElseThrow())));
            case "reports", "book" -> {
                LongSupplier oldId =
                        () -> buffer.trimKeeping(parts.config().tuning().reportRetentionBytes());
                yield new Route(buffer, proposer, oldId, oldId);
            }
            case "trades" -> {
                // Only the built-in bus relays results early.
                Publisher trades = toBus(buffer);
                yield new Route(
                        buffer,
                        proposer,
                        List.of(bus instanceof BuiltInBus ? trades.behind(new Holdback(intakes)) : trades));
            }
            default -> new Route(buffer, proposer, List.of(toBus(buffer)));
        };
    }

    /** A group's commit is durable, so what goes straight to one needs no margin. */
    private Publisher toGroup(MessageBuffer buffer, String group) {
        return new Publisher(
                parts.platform(), buffer, groups.receiverAt(group, buffer.name()), group, parts.proposer(), 0);
    }

    private Publisher toBus(MessageBuffer buffer) {
        return new Publisher(
                parts.platform(), buffer, bus.receiver(buffer.name()), "the bus", parts.proposer(), bus.trimMarginNs());
    }

    /** Starts publishing under an epoch, or stops if it is null. */
    void lead(@Nullable Epoch newEpoch) {
        epoch = newEpoch;
        routes.values().forEach(route -> route.lead(epoch, parts.platform().nanoTime()));
        intakes.forEach(intake -> intake.lead(epoch != null));
    }

    /** See {@link Intake#flush}. */
    void flushIntakes() {
        for (int i = 0; i < intakes.size(); i++) {
            intakes.get(i).flush();
        }
    }

    /** Followers poll too, to keep their standby links open. Returns whether work is left. */
    boolean poll(long nowNs) {
        if (routes.size() < parts.buffers().all().size()) {
            for (MessageBuffer buffer : parts.buffers().all()) {
                if (!routes.containsKey(buffer.name())) {
                    Route route = routeOf(buffer);
                    route.lead(epoch, nowNs);
                    routes.put(buffer.name(), route);
                }
            }
            polled = List.copyOf(routes.values());
        }
        boolean more = false;
        for (int i = 0; i < polled.size(); i++) {
            more |= polled.get(i).poll(nowNs, epoch != null);
        }
        for (int i = 0; i < intakes.size(); i++) {
            intakes.get(i).poll(nowNs);
        }
        return more;
    }

    /** By stream. */
    Map<String, Route> all() {
        return routes;
    }

    List<NodeStatus.Output> outputs() {
        return routes.values().stream().map(Route::status).toList();
    }

    List<String> alarms() {
        return routes.values().stream().flatMap(Route::alarms).toList();
    }

    /** The streams whose other end has no leader that this node hears. */
    List<String> outOfSight() {
        return Stream.concat(
                        routes.values().stream()
                                .filter(route -> !route.isInSight())
                                .map(route -> route.buffer.name()),
                        intakes.stream().filter(intake -> !intake.isInSight()).map(Intake::stream))
                .toList();
    }

    /** Why a stream cannot be read from the bus, or empty. */
    String intakeTrouble() {
        return intakes.stream()
                .map(Intake::stuck)
                .filter(cause -> !cause.isEmpty())
                .collect(Collectors.joining("; "));
    }
}
