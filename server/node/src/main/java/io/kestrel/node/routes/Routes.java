package io.kestrel.node.routes;

import io.kestrel.config.ClusterConfig;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.routing.GroupLink;
import io.kestrel.stream.BusAccess;
import io.kestrel.stream.SendersTime;
import io.kestrel.stream.apply.MachineAdapter;
import io.kestrel.stream.apply.Proposer;
import io.kestrel.stream.buffer.Buffers;
import io.kestrel.stream.buffer.MessageBuffer;
import io.kestrel.stream.intake.MatchingSource;
import io.kestrel.stream.intake.ResultIntake;
import io.kestrel.stream.publish.Publisher;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends each of a group's streams where its {@link Router} says, and reads what the group takes from the bus. */
public final class Routes {
    public interface Router {
        /** Where one of the group's streams goes. It is asked as the stream appears. */
        Route routeOf(MessageBuffer buffer);
    }

    private final Platform platform;
    private final Buffers buffers;
    private final MachineAdapter adapter;
    private final Proposer proposer;
    private BuiltInBusAccess groups;
    private BusAccess bus;

    /** By their streams' names. Every turn walks it by index, since an iterator would be garbage. */
    private final List<Route> routes = new ArrayList<>();

    private final List<ResultIntake> intakes = new ArrayList<>();

    /** The routes to groups that are not in the file. */
    private final List<Route> undialled = new ArrayList<>();

    private @Nullable Epoch epoch;

    public Routes(
            Platform platform,
            Buffers buffers,
            MachineAdapter adapter,
            Proposer proposer,
            BuiltInBusAccess groups,
            BusAccess bus) {
        this.platform = platform;
        this.buffers = buffers;
        this.adapter = adapter;
        this.proposer = proposer;
        this.groups = groups;
        this.bus = bus;
    }

    /** A route to a group that was not in the file had nobody to dial, and is made again. */
    public void onGrowth(ClusterConfig grown) {
        groups = new BuiltInBusAccess(platform, grown, groups.key());
        bus = bus instanceof BuiltInBusAccess ? groups : bus;
        routes.removeAll(undialled);
        undialled.clear();
    }

    /** The cluster's file, with the groups that have been added. */
    public ClusterConfig config() {
        return groups.config();
    }

    /** Starts copying a group's share of a results stream from the bus into its log. */
    public ResultIntake read(String results, String ownGroup) {
        int omsGroup = Streams.source(ownGroup);
        String sender = "matching-" + Streams.source(results);
        MatchingSource matching = new MatchingSource(
                listener -> new GroupLink(platform, config().members(sender), groups.key(), listener),
                results,
                omsGroup,
                config().generation(),
                adapter);
        ResultIntake intake = new ResultIntake(
                platform, results, omsGroup, bus.source(results, ownGroup), matching, adapter, proposer);
        intake.lead(epoch != null);
        intakes.add(intake);
        return intake;
    }

    /** A group's commit is durable, so what goes straight to one needs no margin. */
    public Route toGroup(MessageBuffer buffer, String group) {
        return toGroup(buffer, group, SendersTime.NONE);
    }

    /** See {@link Publisher#telling}. */
    public Route toGroup(MessageBuffer buffer, String group, SendersTime deadlinesTime) {
        var publisher = new Publisher(platform, buffer, groups.receiverAt(group, buffer.name()), group, proposer, 0)
                .silentWhileStalled()
                .telling(deadlinesTime);
        Route route = new Route(buffer, proposer, List.of(publisher));
        if (config().members(group).isEmpty()) {
            undialled.add(route);
        }
        return route;
    }

    /** A stream that readers subscribe to, of which only the latest part is kept. */
    public Route retained(MessageBuffer buffer) {
        LongSupplier oldId = () -> buffer.trimKeeping(config().tuning().reportRetentionBytes());
        return new Route(buffer, proposer, oldId, oldId);
    }

    public Route toBus(MessageBuffer buffer) {
        return new Route(buffer, proposer, List.of(busPublisher(buffer)));
    }

    public Route toBus(MessageBuffer buffer, Publisher.Gate gate) {
        return new Route(buffer, proposer, List.of(busPublisher(buffer).behind(gate)));
    }

    private Publisher busPublisher(MessageBuffer buffer) {
        return new Publisher(platform, buffer, bus.receiver(buffer.name()), "the bus", proposer, bus.trimMarginNs())
                .under(() -> adapter.machine().rules().started());
    }

    /** Starts publishing under an epoch, or stops if it is null. */
    public void lead(@Nullable Epoch newEpoch) {
        epoch = newEpoch;
        routes.forEach(route -> route.lead(epoch, platform.nanoTime()));
        intakes.forEach(intake -> intake.lead(epoch != null));
    }

    /** What this node publishes under, or null unless it leads. */
    public @Nullable Epoch epoch() {
        return epoch;
    }

    /** Followers poll too, to keep their standby links open. Returns whether work is left. */
    public boolean poll(long nowNs, Router router) {
        if (routes.size() < buffers.all().size()) {
            Set<String> routed =
                    routes.stream().map(route -> route.buffer.name()).collect(Collectors.toSet());
            for (MessageBuffer buffer : buffers.all()) {
                if (!routed.contains(buffer.name())) {
                    Route route = router.routeOf(buffer);
                    route.lead(epoch, nowNs);
                    routes.add(route);
                }
            }
            routes.sort(Comparator.comparing(route -> route.buffer.name()));
        }
        boolean more = false;
        for (int i = 0; i < routes.size(); i++) {
            more |= routes.get(i).poll(nowNs, epoch != null);
        }
        for (int i = 0; i < intakes.size(); i++) {
            intakes.get(i).poll(nowNs);
        }
        return more;
    }

    public List<Route> all() {
        return routes;
    }

    Optional<Route> find(String stream) {
        return routes.stream()
                .filter(route -> route.buffer.name().equals(stream))
                .findFirst();
    }

    public List<NodeStatus.Output> outputs() {
        return routes.stream().map(Route::status).toList();
    }

    public List<String> alarms() {
        return routes.stream().flatMap(Route::alarms).toList();
    }

    /** The streams whose other end has no leader that this node hears, and the brokers that it does not hear. */
    List<String> outOfSight() {
        return Stream.of(
                        routes.stream().filter(route -> !route.isInSight()).map(route -> route.buffer.name()),
                        intakes.stream().filter(intake -> !intake.isInSight()).map(ResultIntake::stream),
                        bus.outOfSight(epoch != null).stream())
                .flatMap(names -> names)
                .toList();
    }

    /** Why a stream cannot be read from the bus, or empty. */
    public String intakeTrouble() {
        return intakes.stream()
                .map(ResultIntake::stuck)
                .filter(cause -> !cause.isEmpty())
                .collect(Collectors.joining("; "));
    }
}
