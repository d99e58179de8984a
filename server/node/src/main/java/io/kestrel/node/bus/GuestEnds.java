package io.kestrel.node.bus;

import io.kestrel.bus.BusMachine;
import io.kestrel.node.port.CallerSession;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.stream.apply.MachineAdapter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Confirms a guest's messages only once order management knows their IDs, and names the streams that have lost such messages. */
final class GuestEnds {
    private record Publisher(CallerSession session, String stream) {}

    private final MachineAdapter adapter;

    /** The oldest, which is released first, and the newest, which covers those between. */
    private final Map<Publisher, Deque<NodeMessage.Tail>> held = new LinkedHashMap<>();

    GuestEnds(MachineAdapter adapter) {
        this.adapter = adapter;
    }

    void confirm(CallerSession session, NodeMessage.Tail tail) {
        if (!session.isClosed()) {
            Deque<NodeMessage.Tail> tails =
                    held.computeIfAbsent(new Publisher(session, tail.stream()), unused -> new ArrayDeque<>());
            if (tails.size() == 2) {
                tails.removeLast();
            }
            tails.add(tail);
        }
    }

    /** Only while the machine is at rest. */
    void poll() {
        if (held.isEmpty()) {
            return;
        }
        held.forEach((publisher, tails) -> {
            while (!tails.isEmpty() && tails.element().tail().id() <= bus().releasedId(publisher.stream)) {
                publisher.session.send(tails.remove());
            }
        });
        held.values().removeIf(Deque::isEmpty);
    }

    void forget(CallerSession session) {
        held.keySet().removeIf(publisher -> publisher.session.equals(session));
    }

    List<String> alarms() {
        return bus().streams().stream()
                .filter(bus()::hasLostTail)
                .map(stream -> "the bus has lost messages of " + stream + " through ID "
                        + bus().usedThrough(stream).id() + ", so it refuses that stream's publisher; run repair-bus")
                .toList();
    }

    private BusMachine bus() {
        return (BusMachine) adapter.machine();
    }
}
