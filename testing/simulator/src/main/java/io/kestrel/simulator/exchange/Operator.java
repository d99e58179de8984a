package io.kestrel.simulator.exchange;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.Caller;
import io.kestrel.client.NodeConnection;
import io.kestrel.config.ClusterConfig;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsChange.Transfer;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Position;
import io.kestrel.simulator.check.Violation;
import io.kestrel.simulator.check.Violation.Rule;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Does what the command line does: calls to groups, and control requests and range reads to single nodes. */
public final class Operator {
    static final Key KEY = SimKeys.of(Scope.ADMIN, "operator");
    private static final Key RECOVERY = new Key(Identity.RECOVERY, "");
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private static final long RETRY_NS = 200 * World.MILLIS;

    private record Retry(long dueNs, int omsGroup, Transfer transfer) {}

    private record Errand(NodeConnection connection, CompletableFuture<?> outcome) {}

    private final ClusterConfig config;
    private final SimHost host;
    private final Map<Integer, Deque<OmsChange>> settings = new HashMap<>();
    private final Map<String, Caller> callers = new TreeMap<>();
    private final List<Errand> errands = new ArrayList<>();
    private final Deque<Retry> retries = new ArrayDeque<>();
    private int renewedKeys;
    private @Nullable Platform platform;

    Operator(World world, ClusterConfig config) {
        this.config = config;
        host = world.addHost("operator", (started, disk, scratchpad) -> {
            platform = started;
            started.add(this::poll);
        });
    }

    public SimHost host() {
        return host;
    }

    /** The future fails if the node refuses, dies or stays silent. */
    public CompletableFuture<DirectBuffer> control(SimReplica replica, LongFunction<NodeMessage.Control> request) {
        requireNonNull(platform).log("asks " + replica + " for " + request.apply(0));
        NodeMessage.Control kind = request.apply(0);
        boolean recovers = kind instanceof NodeMessage.ForceAdmission
                || kind instanceof NodeMessage.Rehearse
                || kind instanceof NodeMessage.GoOnFrom
                || kind instanceof NodeMessage.KeepRevoked;
        return errand(replica, recovers ? RECOVERY : KEY, connection -> connection.control(request, PATIENCE));
    }

    /** Reads a range from one node's buffer. The wiretap checks what arrives. */
    public CompletableFuture<Position> read(SimReplica replica, String stream, long afterId, long lastId) {
        return errand(replica, RECOVERY, connection -> connection.read(stream, afterId, lastId, PATIENCE, block -> {}));
    }

    public boolean isIdle() {
        return errands.isEmpty()
                && retries.isEmpty()
                && callers.values().stream().allMatch(caller -> caller.unanswered() == 0);
    }

    void register(String stream, String consumer) {
        call(config.busOf(stream), false, BusCall.CODEC.encode(new BusCall.Register(stream, consumer, 1)), body -> {});
    }

    public void change(int omsGroup, OmsChange change) {
        if (change.setting().isPresent()) {
            Deque<OmsChange> queue = settings.computeIfAbsent(omsGroup, group -> new ArrayDeque<>());
            queue.add(change);
            if (queue.size() == 1) {
                setFirst(omsGroup, queue);
            }
            return;
        }
        // No scenario reuses a transfer's key by mistake, so the other groups are named without being asked.
        List<Integer> groups =
                IntStream.rangeClosed(1, config.groups("oms")).boxed().toList();
        callOms(omsGroup, new OmsCall.Admin(KEY.identity(), change, 0, groups), OmsReply.class, reply -> {
            if (change instanceof Transfer transfer
                    && reply instanceof OmsReply.Failed failed
                    && failed.cause().contains(Transfer.OVERLOADED)) {
                Transfer again = new Transfer("again-" + ++renewedKeys, transfer.movements());
                retries.add(new Retry(requireNonNull(platform).nanoTime() + RETRY_NS, omsGroup, again));
            } else if (!(reply instanceof OmsReply.Done)) {
                throw new Violation(Rule.PROGRESS, change + " got " + reply);
            }
        });
    }

    /** One at a time, or the later of two would be refused as overtaken. */
    private void setFirst(int omsGroup, Deque<OmsChange> queue) {
        callOms(omsGroup, new OmsCall.GetVenue(), OmsReply.Venue.class, seen -> {
            OmsCall call = new OmsCall.Admin(KEY.identity(), queue.getFirst(), seen);
            callOms(omsGroup, call, OmsReply.Done.class, done -> {
                queue.removeFirst();
                if (!queue.isEmpty()) {
                    setFirst(omsGroup, queue);
                }
            });
        });
    }

    <T extends OmsReply> void callOms(int omsGroup, OmsCall call, Class<T> expected, Consumer<T> then) {
        callOms(0, omsGroup, call, expected, then);
    }

    /** Each terminal has links of its own, so the calls of two can overtake each other. */
    <T extends OmsReply> void callOms(int terminal, int omsGroup, OmsCall call, Class<T> expected, Consumer<T> then) {
        call(terminal, "oms-" + omsGroup, call instanceof OmsCall.Query, OmsCall.CODEC.encode(call), body -> {
            OmsReply reply = OmsReply.CODEC.decode(body);
            if (!expected.isInstance(reply)) {
                throw new Violation(Rule.PROGRESS, call + " got " + reply);
            }
            then.accept(expected.cast(reply));
        });
    }

    public void call(String group, boolean query, DirectBuffer body, Consumer<DirectBuffer> then) {
        call(0, group, query, body, then);
    }

    private void call(int terminal, String group, boolean query, DirectBuffer body, Consumer<DirectBuffer> then) {
        Caller caller = callers.computeIfAbsent(
                group + "/" + terminal, name -> new Caller(requireNonNull(platform), config.members(group), KEY));
        caller.call(query, body, new Caller.Answer() {
            @Override
            public void onReply(DirectBuffer reply) {
                then.accept(reply);
            }

            @Override
            public void onRejected(String cause) {
                throw new Violation(Rule.PROGRESS, group + " rejected a valid call: " + cause);
            }
        });
    }

    private <T> CompletableFuture<T> errand(
            SimReplica replica, Key key, Function<NodeConnection, CompletableFuture<T>> start) {
        NodeConnection connection = new NodeConnection(requireNonNull(platform), replica.member(), key);
        CompletableFuture<T> outcome = start.apply(connection);
        errands.add(new Errand(connection, outcome));
        return outcome;
    }

    private boolean poll(long nowNs) {
        while (!retries.isEmpty() && nowNs - retries.element().dueNs() >= 0) {
            Retry retry = retries.remove();
            change(retry.omsGroup(), retry.transfer());
        }
        callers.values().forEach(caller -> caller.poll(nowNs));
        for (Iterator<Errand> each = errands.iterator(); each.hasNext(); ) {
            Errand errand = each.next();
            errand.connection().poll(nowNs);
            if (errand.outcome().isDone()) {
                errand.connection().close();
                each.remove();
            }
        }
        return false;
    }
}
